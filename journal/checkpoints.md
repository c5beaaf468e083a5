# Exact checkpoints

## Problem

A resume made a cold start, so every later version differed from the seed's. A finished job could not be
extended, and a sweep restarted an interrupted job from nothing. The goals were an exact resume on any
placement, under 2% of a job's time, at most a minute lost, and no pickle.

## The state

One generic codec walks the object graph of each satellite, relay and sensor group. Hand-written state
methods were the alternative: about forty classes, each of which could silently forget a new attribute. The
codec refuses what it does not know (a closure, a foreign class, two views of one array), so such a mistake
fails at the first save. It does not keep a set's order. The protocol already sorted wherever order matters.

Three things were not in those graphs.

| State | Options | Choice |
|---|---|---|
| A round that a fault's horizon holds open | Wait for a slot without one. Export the sessions. Compute it again. | Waiting is unbounded: while a crash is armed on a trigger, the horizon is one failure timeout ahead, and some of 200 relays is nearly always training. A PyTorch stage holds an autograd graph, which cannot be exported. So a cell logs its round's inputs, one list append for each exchange, and a restored host repeats the arithmetic. |
| A packet's body that was sent ahead to its destination's process | Stop detaching and wait. Save the body. | Waiting needs repeated walks of the graphs. The bodies that saved packets name are requested in one more barrier, and attached again on restore. |
| The snapshots for `disk = "old"` | | They decide results, so `Storage` exports them. |

The barrier needed no new frame. A command makes each host report that it wakes now, and the ordinary grant of
that empty slot waits for the envelopes in flight.

## Never replacing a version

A replay must overwrite the disks and logs, but a failed one needs them for the cold start. Replaying in a
scratch directory needs a second start of all hosts, and of a cluster's agents. Instead the former entries move
to `before-replay/`, and readers prefer that directory. One rename commits the replay.

I first meant to decide from the recorded CPU type, release and unplanned faults whether to replay. Always
trying is simpler and better: killing a job's processes one by one makes the coordinator log unplanned faults
that no client ever noticed, and the replay erases them. Comparing versions is not enough, since an
acknowledgement in the open round is final too, so outcomes are compared as well.

## Forks

The obvious design restores a checkpoint into a world with the new settings. But a cell that ran ahead would
finish under the old settings and an open one under the new, so `runtime.cell_lookahead` would change results, and
a changed batch size would not fit the open round's tensors. So a round takes its settings from its base version,
and the merge from its parent. The fork is then an ordinary job, which its `scenario.toml` repeats. New faults limit
the horizon before they can fire.

The default fixed-point scale follows the learning rate. Without pinning it, a fork to a lower rate would have
summed contributions of two scales.

## Cost

Seconds for which the job waits at one checkpoint, on 4 cores with 4 processes. The machine was shared (load 10 to
108 on 32 cores), so these are rough.

| | `lab.toml` | `faults.toml` | `tenfold.toml` |
|---|---|---|---|
| Syncs in the coordinator | 0.34 | 0.26; 1.3 in one run | 5.0, of which 1.9 were syncs |
| Syncs in a forked child | 0.23 | 0.30 | 3.6 |

At 45 s, the lab's fleet pays 0.5 to 0.7%. `tenfold.toml` on 4 cores misses the 2% (8%): the hosts' own encoding
and writing remains, which should divide by the cores but was not measured on more. A job under 45 s pays one clock
read for each slot.

## Checks

- 93 seeds of the seeded campaign's scenarios, each restored 4 or 5 times in a new process from the checkpoint alone:
  every log row and version equal.
- `faults.toml` to 32 versions, stopped by SIGINT, SIGKILL, SIGTERM and SIGKILL, on 4, 312, 16, 6 and 4 processes:
  the three history exports equal an uninterrupted run's, byte for byte.
- `resume.py` (4 jobs, 12 kills each) and `power_loss.py --replay` (4 jobs, 4 losses each): an uninterrupted job's history.
  A replay hides damaged logs and disks, so two tests no longer met what they assert. Their campaigns now ask for
  the cold start.
- A test found that `--at-version` was limited by `metrics.csv`, which lags in an interrupted run.
