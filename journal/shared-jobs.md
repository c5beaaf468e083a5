# Every kind of job on the standing hosts

## Problem

Only a job without crashes and plug-ins ran on [standing hosts](standing-hosts.md). Any other forked 377 processes, so the
limit of 1,000 admitted three. On 32 vCPUs a sweep with a crash took 200 s instead of 118, with 37% of the cores idle. Eight
lab jobs took 53 s with `examples/mixup.py`, against 12 s without. Jobs with different models did not share hosts either.

All figures below are from 6 vCPUs of a machine on which other programs kept 70 to 160 tasks runnable. Wall times there say little.

## A crash

| Option | Outcome |
|---|---|
| A process of its own for every node that could be a victim | Not built. `aggregator` can be any satellite, so that is 80 processes a job, and five jobs. |
| Move the victim through a checkpoint's codec to a new process, and kill that | Not built. It encodes and decodes a state only to destroy it, and needs a settled cell. |
| Drop the node in its host, as a host of several nodes does | Gives the same history, but no process is killed. |
| The host forks. The child keeps the victim's memory and open files, and is killed. | Chosen at first, and replaced |
| Move each possible victim to a process of its own once its fault is armed | Not built. A trigger names its victims one slot before the crash, and a victim need not run in that slot. So every candidate would have to move early: up to 80 satellites or 200 relays in each of 20 jobs, each with its own routes from all peers. |
| **The host forks. The other jobs continue in the child, and the process that ran the victim is killed.** | Chosen |

A review found the first choice weaker than a kill of the victim's own process. The child never ran the victim, its memory had other jobs' nodes,
and the host's orderly close, which finishes a pending commit, was what ended the node.

Moving everything else instead of the victim needs no forecast of the victims, and no peer reconnects, because a fork keeps the sockets. The killed process frees the other
jobs and closes their descriptors first. The successor closes its copies of the victim's descriptors without a write, and builds the replacement from the commands so far and
the disk. It is still a fork of the killed process, so it keeps that process's caches, the frames in transit and the detached bodies. A crash therefore does not turn those bodies off.

| Obstacle | Solution |
|---|---|
| A child of the killed process would get its parent-death signal. | A forker in between exits at once, and the hosts' parent adopts the successor. |
| That parent ended all hosts at any exit. | It ignores a pid that is no longer in the shared table, from which `status` takes the pids too. |
| A fork does not inherit the context of asynchronous I/O. | The host waits for its running syncs first. The new context signals the former descriptor. |
| A process with such a context takes 43 to 75 ms to exit. | Only the victim's job waits for that, and it kills four hosts at a time. |

Failed contacts still turn them off, because a packet can then be duplicated. Keeping such a body until its last copy arrives has
no bound, since a paused hop can hold a copy for any time. Bulk frames are 8.4 of the satellites' 61 CPU-s in four field jobs, of which detached bodies might save half. That
is 1.5% of the sweep, and was left.

## Plug-ins

Workers already were a job's own. What remained are the calls that nodes make: policies, a strategy, `update_broadcast` and an update codec's decoder.

| Option | Outcome |
|---|---|
| Satellites of its own, and shared relays | Not built. 145 processes a job admit four jobs, and a selector still needs relays. |
| A process for each job that holds the whole merger | Not built. Every sum would cross a socket twice for each contribution. |
| **The node calls the job's coordinator**, for those methods alone | Chosen. The coordinator has built the world, and is waiting for that very host. |

Each of those methods is a pure function by contract, so it can run anywhere. A policy ranks a whole list in one call.

A call must not block the host, since the user's code can sleep. A thread for each job would count against `pids.max`, and
greenlets would be a compiled dependency. So the host runs its event loop again inside the call, for the other jobs. That needed one rule:
a frame is only queued when it is read, and handled outside the poller. Otherwise a nested read could overtake the rest of a buffer.
The price is that a call which began earlier returns only after a later one. A job below a blocked one may so be preempted with it, which costs an attempt and no result.

Hosts now get only a learner's numbers, and a merger without the user's code. They build no world, need no data set, and refuse to
construct a factory. So they start sooner, and jobs with any models share them. If one model is large enough for shared blobs, the hosts use that kind of connection for all: twelve jobs of three models
had needed two sets of hosts, which do not fit 1,000 processes together with their pools. The parent's disposable child for the first job's model is gone.

## The pools of such jobs

Each job forked a worker for every core: 65 processes, which admitted ten jobs and made ten workers compete for each core.

| Option | Outcome |
|---|---|
| One dispatcher that gives each core to one worker of any job | Not built. It shares exactly, but needs an eviction of warm workers, and a round that sleeps would keep its core. |
| A fixed share for each pool | Not built. The last job would keep a twelfth of the machine. |
| **Pools divide two workers a core among the running jobs**, fork one when a round waits, and retire the excess | Chosen |

## A lost job

A killed coordinator used to take all hosts with it, because only that proved that none still wrote its files. With blocking plug-ins on those
hosts, that would have restarted every neighbour. The first attempt was a shared `flock` for each host. A test that stopped a host and
a coordinator together showed the flaw: a dying host releases its lock too, so the job restarted on hosts that were about to be killed. Each host now clears a flag of its own, which a dead one never does.

## Jobs of one process

With `--processes 1` a job trained in its own process, so the longest ended the sweep alone, on one core. Those jobs now share
the pool, with deferred syncs. Four lab jobs took 83 CPU-s that way, and 124 to 126 with a process for each node. A sweep's pool also counts the relays of all its
jobs: twenty jobs of ten relays had ten workers for 32 cores.

## Long sweeps

| Finding | Change |
|---|---|
| Twelve equal jobs of 124 versions ended between 132 and 191 s, so they were up to five simulated hours apart. Jobs with equal plans shared one cache of six hours, and a later job's lookup released an earlier one's decoded contacts. | Each job has its own recent blocks. Not timed. |
| One starvation left the workers at normal priority for the remaining hours. [`SCHED_IDLE`](round-futures.md) is worth about 6%. | The pool tries again after 20 s, and four times later after each quick failure. |
| Twenty long jobs that end together would each start twelve readers, with up to 1 GiB. | Running tasks divide the cores among their readers. |
| Every host unpickled 10,000 durations of passes for each plan: 0.45 MB and 0.5 ms. | They are an array, which it maps. Twenty lab jobs had 5.0 GiB in the relays' hosts before. Twenty field jobs have 4.3. |

The peak PSS of the field sweep to 4,800 s, with 20 jobs at once on 32 vCPUs, was 9.3 GiB and 0.3 GiB of page tables, sampled every 14 s. The run was stopped
in its second wave. A job's live objects grow by about 10 KB a version, from version 50 to 250 with ten relays. A whole week was not measured.

## Result

One run each, one after the other on 6 vCPUs. The later commit also has other work on rounds, plug-ins and models, and no gain here is of one change alone.
On so few cores the process limit hardly binds, so the gain in idle time on 32 is missing.

| Wall s, and CPU s | 15c6c52e | Now |
|---|---|---|
| Four field jobs to 4,800 s | 78, 416 | 53, 253 |
| Three lab jobs of two versions | | 10, 47 |
| Those with `examples/mixup.py` | 31, 139 | 19, 82 |
| Those with three policies and a strategy instead, under a profiler | | 15, 66 |
| Eight lab jobs with `--processes 1`, against 220 CPU-s for the release's default | | 28, 146 |
| Twelve jobs of users' models, of one version | | 80, 432: 9% idle |

The whole field sweep to 4,800 s was stopped after 179 s on 32 vCPUs that other programs shared, with 39 of its 40 jobs finished. It had used 2,390 CPU-s. The
release's four jobs above would make 4,160 for forty. No idle machine was measured.

## Evidence

`sweep_kills.py` sent 20 signals to sweeps with crashes and loss, and 20 to sweeps with a crash, all three policies, a strategy and a codec. Every
job had the history of the undisturbed sweep. The lab's eight jobs of seed 1 have the final digests of release 15c6c52e.
