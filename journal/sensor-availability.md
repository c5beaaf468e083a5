# Judging liveness from a log of usable sensors

## Problem

P4 and F2 apply only to a relay that can train. `verify` inferred that from settings, faults and the
clients' rows, and each false violation had added an excuse. A loss fraction of 1e-9 hid a gap of
809 s, a restart of 1 s hid one of 2,252 s, and any `round.step_timeout_s` hid a relay that was in
none of 25 versions. The inference also erred the other way, with sleeping sensors, short
attachments and a removed trace. `checker/` had other guesses.

## Design

The main loop already has every command that changes a sensor, and the moves and duty cycles are
seeded. At each periodic check, `simulation/availability.py` evaluates all sensors as arrays, and
writes for each relay the ranges in which a training could have started, with its fastest sensor's
duration. It sends nothing, draws nothing and adds no slot. It is part of the checkpointed
`Simulation`, and its file is in `links/`, so syncs, replays, forks and copies needed no new code.

A row holds the trainings whose first step *ends* in its period. So the writer never looks
ahead to a fault that has not fired, and no row depends on another. `verify` reads the rows in one
pass. Any slice by time or by relay can be judged alone, which a streaming
or parallel verifier needs ([streaming-verification.md](streaming-verification.md)).

## Options

| Question | Option | Result |
|---|---|---|
| Who writes | Each cell | Not built. A cell exists only while its relay runs, and knows only the sensors that the protocol invited. |
| What is logged | Each sensor's changes | Not built. 20,000 sensors with hourly wakes have 6.7 million in a week, and both checkers would need the link model. |
| How long a sensor must stay | A whole training | It would excuse sensors whose wakes fit several steps but not all, although those give results. |
| | One step | Chosen in the end, because one step gives a result. It can require a relay to invite a sensor at the instant of an unannounced arrival; such a miss is reported. |
| | Three exchanges | Chosen at first. It excused every stall among sensors that restarted or moved sooner, although their relays were in each version of the control. For a time it applied to wakes too, which was wrong: with 6 s awake in each 60 s, a relay was in 25 of 25 versions, the log showed no sensor, and a planted stall passed. A relay knows the wakes, so one step now suffices for a brief one. |
| A step that fits in no wake | Usable only if the timeout outlasts the sleeps | It excused an idle relay whose control was in over 10 versions: the computation can cover a sleep. The recorder now also follows the link model from up to 32 slots of each wake. Of 21 duty cycles and timeouts, the 9 without a logged sensor had no contribution, and the other 12 had some. In 7 of those a relay missed the slots, which is reported. |
| The fastest sensor | Compared at equal ends of the first step | Wrong by up to 1 s against the slot-by-slot test, once only one step was required. It is compared at equal starts. That gave a day of 20,000 sensors with duty cycles 384,000 ranges instead of 148,000, until those before a row's start were omitted if a later one has an earlier result. |
| A slowed link | End the sensor's period at each change of rate | Not built: a slowdown every few seconds would excuse everything. The recorder keeps a start time for each rate factor. |
| Loss | Only real delays | A relay that did not train has none, so its cycle would assume a lossless link. The log has the mean, and a cell logs what exceeded it for every sensor of a step. |
| A step timeout | Compare it with the mean loss included | Wrong: with a timeout equal to the step, a loss fraction of 1e-4 made every sensor unusable. The lossless step is compared. |
| The duration in rule 2 | The fastest sensor's | Tried. Fault-free geometry 1000100303, with `step_time_sigma = 0.5`, then missed three deadlines: one relay's fastest sensor needs 89 s, and its uniform draw took 196 s. Rule 2 keeps the median sensor as a lower limit. Rule 1 has none. |
| A real training as evidence | At its real end | Tried. Seed 16000038 then missed rule 1 by 0.3 s, because its relay happened to invite 0.5 s after the sensors' return, and the cycle has always waited a round trip. Real trainings get the same round trip. |
| F2's training | The relay's longest of the job, as before | One slow training removed the bound for the whole job. It now counts only near its own time, and only while a link or a sensor was busy. |

## Cost

CPU time of the recorder alone, with 200 relays and 20,000 sensors. One run each, on a loaded machine.

| Fleet | Simulated | Log | Recorder | `verify`'s fold |
|---|---|---|---|---|
| Equal sensors | 1,920 s | 26 kB | 0.016 s | 0.001 s |
| Unequal sensors, 0.5% loss | A day | 1.2 MB | 0.88 s | 0.06 s |
| The same, awake for 10% of each hour | A day | 3.0 MB | 1.39 s | 0.40 s |

`tests/scenarios/checker.toml` with `fedavg` and `awake_fraction = 0.7` has the same final digest and
history as under 15c6c52e.

## The run directory suffices

- The written lengths of the logs moved from `/dev/shm` to one file of the run. That file can lose
  writes together with a log, which the kernel's memory could not. In exchange, a new container is no reboot.
- W is compared with the planned passes in `run.json`, not with a plan built from the study's files.
- No move is computed again from a trace.

## Planned partitions

They exempt nothing now. Of the pinned geometries, 3462, 10435 and 10557 then fail their verdicts.
Their test also shows that each has no other violation.

F1 kept an excuse for a planned split unless one earlier handoff would have avoided it. A search over several handoffs was not built:
the promise has no exemption for a planned split, avoidable or not, so the search is gone.

## Tests

`tests/simulation/test_availability.py` compares the log with a slot-by-slot evaluation under 40
random faults. `tests/verify/test_planted_stalls.py` plants two bugs, each as a stall and as a
starved relay, under 26 conditions, with a control for each. Both checkers must report the same waits.

## Campaign

`python -m tests.seeded --checker --first-seed 44010000 --seeds 10000` listed no disagreement of the
two checkers on P4 or F2, and five violations: rule 4 in 44013077 and 44014917, rule 2 in 44017034,
and F1 in 44012691 and 44018478. `checker/` does not judge F1's times. These trials have no duty
cycles, batteries or step timeouts.

Once one step made a sensor usable, 1,000 seeds from 51000000, 300 from 4010000000 and 500 from 4510000000 had no disagreement and one violation.
In 4510000378 the first clips arrive 30 s before a deadline of rule 2, and the relay with the ideal cycle has lost its version in a crash: the commit is 4 s late.
Seed 4010000007 failed in the trial's own loop, which ran on after the batteries had stopped the training.
