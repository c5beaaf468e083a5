# Each command at ten times the usual size

## Problem

Several commands had cost more than their job's size explained, and each had been found by accident. So every command was measured at larger sizes, with a sampling profiler in each process.

## Measurements

CPU seconds of all processes / MiB of the largest one. Each cell is one run with `--processes 1`, on three cores of a machine with a load above 100, so differences under a third mean nothing. An empty cell was not measured.

The base job has 20 relays of 100 sensors in one region, 30 classes of 8 x 8 clips, one convolution, one step a round and 2 versions. The long jobs have 3 relays of 2 sensors, and 6 classes.
Those in rings have 2 sensors a relay, and 4 versions. A fork is from the last version but one, and an extension adds one. All rows are after the gateway's fix.

| Job | plan | run | verify | report | status | history | recover | evaluate | export | fork | extend |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Base | 3.7 / 74 | 3.6 / 77 | 1.8 / 64 | 8.8 / 163 | 0.7 / 37 | 0.9 / 51 | 0.9 / 50 | 4.5 / 261 | 19 / 463 | 5.2 / 77 | 4.8 / 77 |
| 200 relays | 4.3 / 78 | 6.0 / 96 | 2.0 / 68 | 8.4 / 164 | 0.6 / 37 | 0.8 / 54 | 0.8 / 50 |  |  | 7.9 / 95 | 7.6 / 96 |
| 2,000 relays | 7.9 / 160 | 25 / 354 | 5.4 / 117 | 15 / 176 | 0.8 / 37 | 1.9 / 71 | 1.0 / 53 | 4.9 / 261 | 20 / 466 | 32 / 354 | 35 / 360 |
| 20,000 relays of 2 sensors |  | 627 / 1132 | 34 / 375 |  |  |  |  |  |  |  |  |
| 200,000 sensors | 4.8 / 129 | 5.7 / 216 | 1.8 / 86 | 8.2 / 163 | 0.5 / 37 | 0.6 / 52 | 0.6 / 50 | 3.7 / 261 | 12 / 466 | 7.0 / 213 | 6.3 / 213 |
| 300 classes | 4.7 / 137 | 5.4 / 143 | 1.6 / 66 | 6.8 / 189 | 0.5 / 37 | 0.6 / 51 | 0.7 / 50 |  |  | 6.9 / 143 | 6.4 / 143 |
| 1,000 classes, 50,000 clips | 4.3 / 96 | 5.9 / 146 | 1.4 / 73 | 7.0 / 191 | 0.8 / 37 | 0.9 / 51 | 0.9 / 51 | 7.1 / 356 | 18 / 458 | 6.3 / 145 | 6.7 / 145 |
| 750,000 clips, 3,200 a sensor | 6.3 / 473 | 9.9 / 481 | 1.3 / 64 | 7.7 / 163 | 0.7 / 37 | 0.9 / 51 | 0.9 / 50 | 8.8 / 473 | 19 / 573 | 8.7 / 478 | 9.6 / 481 |
| 200 regions of 2 relays | 4.8 / 79 | 8.8 / 123 | 2.4 / 74 | 12 / 155 |  |  | 0.9 / 50 |  |  |  |  |
| 800 satellites | 7.6 / 302 | 11 / 210 | 2.3 / 97 | 7.8 / 164 |  |  | 0.8 / 50 |  |  |  |  |
| Rings, 200 relays | 13 / 100 | 20 / 102 | 2.6 / 82 | 9.1 / 164 |  |  | 0.8 / 50 |  |  |  |  |
| Rings, 2,000 relays | 24 / 177 | 72 / 279 | 14 / 158 | 24 / 194 |  |  | 0.9 / 53 |  |  |  |  |
| 100 versions | 3.2 / 69 | 18 / 79 | 3.3 / 81 | 10 / 148 | 0.6 / 37 | 0.8 / 53 | 1.2 / 51 |  |  | 7.2 / 74 | 5.9 / 74 |
| 1,000 versions | 3.8 / 74 | 210 / 86 | 13 / 104 | 26 / 164 | 0.7 / 37 | 1.7 / 63 | 3.6 / 56 | 4.9 / 259 | 17 / 463 | 20 / 85 | 17 / 85 |
| 40 versions, with crashes |  | 13 / 77 | 2.5 / 74 | 11 / 141 |  |  | 1.0 / 50 |  |  |  |  |
| 400 versions, with crashes |  | 132 / 85 | 9.2 / 106 | 21 / 166 |  |  | 2.3 / 53 |  |  |  |  |

| Command | Usual | Ten times |
|---|---|---|
| `import-audio`: 400 recordings of 20 species | 6.7 / 73 | 54 / 94 |
| `export-contacts`: 200 relays | 2.2 / 72 | 5.3 / 116 |
| `plan` of a sweep of 20 small jobs | 5.6 / 66 | 6.6 / 66 |
| `sweep` | 22 / 117 | 177 / 124 |
| `sweep` again | 7.9 / 107 | 15 / 125 |
| `status` of the sweep | 0.9 / 37 | 1.0 / 41 |
| `report` of the sweep | 5.3 / 112 | 9.7 / 131 |

`predict`, `watch` and a resume after a kill were not measured.

## What grew faster than its job

| Cost | Outcome |
|---|---|
| A gateway's work for each transfer | [Fixed](bugs/gateway-time-quadratic.md). It was 60 of the first 97 simulating CPU seconds of 20,000 relays. For 4,000 relays that train for a pass, `plan --simulate-s 700` takes 34 CPU seconds instead of 48 and 51, alternately. |
| Snapshots for `disk = "old"` | [Fixed](bugs/old-disk-snapshots-quadratic.md) |
| The follower's steps | [Fixed](bugs/follower-steps-quadratic.md) |
| Checkpoints of a large fleet | Open. Both their cost and, through the wall time, their number grow with the relays: 253 of the 627 CPU seconds of 20,000 relays in one process. The interval is a documented bound on lost work, so it was not lengthened. Saving in a forked child would end the wait, but not the CPU time. |
| A gateway sorts its waiting relays in each slot | Left. It is linear in the relays for each simulated second, and about 5% of that job. |

Wrong guess: that a remembered on-time booking would end the repeated search for an urgent download. It did with short trainings. With long ones no booking is on time, and the search was still a third of the job.

## What grows with its job, and was left

- A version of the long job cost 0.15 CPU seconds in a job of 100, and 0.21 in one of 1,000. The scrub reads more until it [reaches its bound](archive-growth.md). No function's share rose by more than 2.1 points between the later parts of the longer job's profile.
- That job's largest process grew by 8 kB a version, and `verify` by 26. [The index of `verify`](whole-weeks.md) is about 1% of the lab's records. Freeing the logs' copy of the moves would save about a fifth of it, by its sizes, so `verify` would still pass 1 GiB after about 25 weeks.
- The forecast of closes costs each term about 0.4 ms for each relay.
