# The journal

Each entry records one design decision: the problem, the options with their measurements, the wrong guesses and the choice. An entry describes the code of its time,
and a later one can supersede it. [The manual](../README.md#documentation) describes the present product.

[`bugs/`](bugs) has one file for each bug, named after it, with its symptom, cause, fix and test. To find one, search for a setting, a promise or a message, as in `grep -ril "cold start" journal/bugs`.

## The protocol

- [The replicated round](replication.md)
- [Leader, coordinator and the order of their actions](aggregator-structure.md)
- [Consensus on slow links](slow-links.md)
- [The archive: repair must outrun loss](archive.md)
- [The archive: no cost that grows with the job](archive-growth.md)
- [Admission at a gateway](admission.md)
- [Commit rules, and rounds longer than three pass windows](commit-rules.md)
- [Closing rounds under sparse coverage](sparse-coverage.md)
- [What `round.handoff = false` is, and what a handoff costs](handoff-baseline.md)
- [Control traffic in a large fleet](control-traffic.md)
- [A quiet idle fleet](idle-fleet.md)
- [Stragglers and moving sensors](stragglers.md)
- [Training again after a refusal](further-attempts.md)

## Deadlines

- [Deadlines on small fleets](deadlines.md)
- [P4 without faults](fault-free-deadlines.md)
- [Deadlines: the satellites' side](satellite-deadlines.md)
- [The ground side's share of missed deadlines](ground-deadlines.md)
- [The deadlines that are still missed](deadline-misses.md)
- [Trials without slack, and rounds that are overdue](overdue-rounds.md)

## Ground stations and carriers

- [A ground core, with carriers](carriers.md)
- [Routes of carriers as tables](carrier-routes.md)
- [A satellite core in a split constellation](split-core.md)
- [Partial sums on board](partial-sums.md)
- [Satellites as clients, rounds without a deadline, and the user's commit rule](satellite-clients.md)
- [The deadlines that carriers missed](carrier-misses.md)
- [The verdict with carriers](carried-verdict.md)
- [Forecasting the relays that a partition cuts off](cut-off-relays.md)
- [Readmitting a replica that every quorum needs](self-readmission.md)

## The simulated world

- [The clock](clock.md)
- [The contact plan](contact-plan.md)
- [Route search](routing.md)
- [Shells and limited crosslinks](constellations.md)
- [Rates that follow the geometry](link-rates.md)
- [A table of nodes and roles](node-table.md)
- [Mobility in shared time blocks](mobility-blocks.md)
- [How far a generated move goes](move-distance.md)
- [Batteries](batteries.md)
- [Seasons, idle drain and solar charging](seasons.md)
- [Sensor types: one split model, and a cut for each type](sensor-types.md)
- [Unlabelled clips: a filter in the partition, and views as one batch](unlabelled-clips.md)

## Learning

- [The merge and the split step](merge.md)
- [Buffers in the merge](buffers.md)
- [The default strategy](default-strategy.md)
- [The adaptive strategy](adaptive-strategy.md)
- [Late regions and masked weights](late-regions.md)
- [The default strategy on a converged model](converged-models.md)
- [Running statistics and the server's step](running-statistics.md)
- [Why central training lost to federated training](central-baseline.md)
- [Training recipes](recipes.md)
- [Results by region, and local tensors](local-tensors.md)
- [Robust merges](robust-merges.md)
- [Differential privacy](privacy.md)
- [Past figures of learning and of other models' speed](learning-figures.md)
- [Robust aggregation of buffers with stale bases](robust-buffers.md)
- [What privacy may share, and what it cannot carry](private-tensors.md)
- [Average precision and AUROC of the relays' models](relay-areas.md)

## Users' models and code

- [Running a user's modules for many sensors](user-models.md)
- [Cutting any module at a submodule](named-cuts.md)
- [Checks of a user's model that judge results](model-checks.md)
- [Checking a model once, and cheaply](start-up-checks.md)
- [Plug-ins](plug-ins.md)
- [Each job runs from a snapshot](snapshot.md)
- [Keeping a job's result its own](job-isolation.md)
- [One version of a sweep's inputs](input-versions.md)
- [Finding the tensors that have an entry for each class](class-axes.md)
- [Inputs that went unnoticed](untracked-inputs.md)

## Speed of training

- [Native kernels](kernels.md)
- [Fused rounds](fused-rounds.md)
- [A round's loop in native code, and a batch's repeated clips](round-loop.md)
- [Users' models: general kernels, frozen parameters and memory](general-kernels.md)
- [Kernels inside a user's own module](operator-substitution.md)
- [Fixed graphs, proved from a module's source](static-graphs.md)
- [One executor for users' models: loops over tiles](tile-executor.md)
- [What the executor left to PyTorch, and what a whole job adds](executor-coverage.md)
- [One job of a user's model on 32 cores](job-fixed-cost.md)
- [Caching a frozen front](frozen-front-cache.md)
- [Wide layers: the Gram matrix, and an exact audit](wide-layers.md)
- [ResNet-18 on the reference fleet](large-models.md)
- [The speed of other models, and of learning inside a job](model-speed.md)
- [Users' models on the pool of workers](user-model-speed.md)
- [Plug-ins that cost little](plug-in-speed.md)

## Speed of a job and of a sweep

- [The baseline](baseline.md)
- [The pool baseline and the built-in scenarios](pool-baseline.md)
- [The roofline of a sweep](sweep-roofline.md)
- [What format 6's checks cost the main job](format-6-cost.md)
- [The kernels' roofline under AVX2, and what is left of a sweep](kernel-roofline.md)
- [Rounds as futures](round-futures.md)
- [A cheap round](cheap-round.md)
- [A round in the field](field-rounds.md)
- [The cost of a slot, and grant windows](slot-cost.md)
- [The serial path of a version, and its limit](serial-path.md)
- [What a host's wake-up costs](wake-up-cost.md)
- [How often a host wakes](wake-ups.md)
- [What a host's frames and cold memory cost](frame-cost.md)
- [The cost of the satellites' and relays' own code](node-cost.md)
- [What cells, disks and logs cost](cell-and-disk-cost.md)
- [The pool's order, its starvation, and a sweep's time outside the hosts](pool-order.md)
- [Syncs off the critical path](syncs.md)
- [Compiling the hot Python with mypyc](compiled-modules.md)
- [What each feature of a scenario costs](feature-costs.md)
- [The rate of a single ground job, and of `plan --simulate-s`](ground-job-rate.md)
- [Keeping processes between the jobs of a sweep](host-pool.md)
- [Standing hosts, and the sweep's speed](standing-hosts.md)
- [Every kind of job on the standing hosts](shared-jobs.md)
- [Cohorts: one execution of the protocol for several jobs](cohorts.md)
- [A sweep's start, order and end](sweep-schedule.md)
- [Speed of the commands on inputs that nobody tuned to](command-speed.md)
- [Each command at ten times the usual size](command-growth.md)
- [Switches that are off by default](switches.md)
- [Past figures of speed and size](performance-figures.md)

## Commands, inputs and reports

- [The launcher and the fork server](launcher.md)
- [Defaults that spoiled learning, and settings without effect](settings.md)
- [Fitting a job to the machine](machine-limits.md)
- [One memory estimate, and a watch of the real use](memory-estimate.md)
- [Calibrating the estimates of `plan`](plan-estimates.md)
- [One forecast for `plan` and the checks of `run`](plan-forecast.md)
- [Infeasible points of a sweep](infeasible-points.md)
- [Reusing a sweep's jobs, and the columns of results.csv](job-reuse.md)
- [Which version a job's results describe](final-version.md)
- [Reading users' CSV files](csv-reader.md)
- [Decoding audio, and sounds outside the frequency range](audio-decoder.md)
- [Reading other tools' labels](labels.md)
- [Data larger than memory](large-data.md)
- [Synthetic calls](synthetic-calls.md)
- [From annotations to detections](detections.md)
- [Job pages, legends and downloads](report-pages.md)
- [The live page and the map](live-page.md)
- [Designing the study of handoff, admission and the cut](study-design.md)
- [Unknown columns](unknown-columns.md)

## Storage and continuation

- [A node's disk](node-disk.md)
- [Compressing the logs](log-compression.md)
- [Surviving a power loss](power-loss.md)
- [Exact checkpoints](checkpoints.md)
- [Checkpoints throughout a job, within the disk budget](retained-checkpoints.md)
- [Continuing a job is one decision](continuation.md)
- [Checkpoints on request, and a launcher's heartbeat](termination.md)
- [Earlier formats: migrate once](migration.md)
- [Which jobs keep an earlier format's rules of learning](learning-format.md)
- [What a valid copy is](valid-copies.md)
- [The clock describes the logs](clock-describes-logs.md)
- [Checksums that the writers compute](record-checksums.md)
- [A continued job keeps its inputs](kept-inputs.md)
- [A run's identity](run-identity.md)
- [Damage to each kind of file, and runs of five releases](damage-matrix.md)
- [200 random schedules of storage faults](storage-schedules.md)

## Several machines

- [Sweeps and single jobs on several machines](cluster.md)
- [Second copies, checkpoints off the machine, and how many machines a job gets](cluster-sweeps.md)
- [One job on many machines, with rounds as futures](cluster-futures.md)
- [Speculative training on a cluster](speculation.md)
- [Idle machines of a sweep](idle-machines.md)
- [When a sweep's job moves](move-planner.md)
- [Checkpoints, moves and results as one incremental copy](incremental-copy.md)
- [Results that outlive their launcher](retained-results.md)
- [One instruction set for a sweep](instruction-sets.md)
- [Sweeps without a launcher](joined-sweeps.md)
- [Where the week's sweep stopped scaling](scaling-to-64-machines.md)
- [One log and one kind of worker](sweep-log.md)
- [Packs and manifests in a store](store.md)
- [A cluster's sweep on a served store](served-store.md)
- [A week's sweep on separate machines](cluster-week.md)
- [Where the time of the full-size sweep goes](full-size-sweep.md)
- [One mutual proof for every TCP connection](mutual-handshake.md)
- [A round's files travel ahead of its result](files-with-results.md)
- [Installing a joined result without moving the user's files](joined-installation.md)

## Verification and testing

- [Judging P3 through time, and P4 by four rules](verdict-rules.md)
- [What `verify` may exempt](verify-exemptions.md)
- [Judging liveness from a log of usable sensors](sensor-availability.md)
- [Verifying a long job](streaming-verification.md)
- [Whole weeks: what still grew, and what a week costs](whole-weeks.md)
- [Deterministic simulation testing](simulation-testing.md)
- [Fault campaigns on real processes](fault-campaigns.md)
- [8,000 new seeds, and two weeks with carriers](release-campaigns.md)
- [The campaigns' targets, and where 5a3c2b2 stood](campaign-limits.md)
- [Results of the fault campaigns at cdc722c](campaign-results.md)
- [The independent campaign](promise-campaign.md)
- [An independent check of format 5 under real faults](promise-check-format-5.md)
- [An independent check of standing hosts, checkpoints and permits](process-fault-check.md)
- [An independent check on several machines](cluster-faults.md)
- [Assumptions about what the code relies on](assumptions.md)
- [The speed of the checks](test-speed.md)
- [A guide beside the reference](manual.md)
- [Which allowances the verdict keeps](verdict-allowances.md)
- [Recomputing pairs of learning features from the manual](manual-oracle.md)
