# An independent check of standing hosts, checkpoints and permits

## Problem

The tests of standing hosts signalled one process and compared the *next* job's digest. Nothing compared
the jobs that were hit, and the tests of resumes saved their checkpoints at quiet moments.
`benchmarks/campaigns/sweep_kills.py` now signals every kind of process of a real sweep, half of the
sweeps with a checkpoint every 0.5 s, and compares whole histories with an undisturbed sweep's.

## Findings

| Fault | Found by | Cause | Fix |
|---|---|---|---|
| In 2 of the 3 sweeps with checkpoints, 4 restarted jobs had another history, and 2 of them other digests, under a clean verdict. A single run fell back to a cold start. | The campaign, on d95df5f | A host answered `SettleHost` with its nodes' wake time, so an idle host got no settling slot. That had been a race since 34278a7, and became likely while control messages travelled through the coordinator. A sweep discards what follows its checkpoint, so no replay noticed. | `HostRunner.get_wake_us`. The same sweeps then matched. |
| A job that started while its hosts were lost failed for good with ENOENT. | Reading, then a test | The fork server removes the hosts' directory, reaps them, and only then kills their jobs. | That error is a loss of the hosts. |
| A stopped fork server and all its jobs outlived a killed launcher, whose locks were released. | Reading, then a test | Its parent-death signal had become SIGTERM, which does not wake a stopped process. | The signal is SIGCONT, and the handler compares the parent pid. |
| `kills.py` reported one SIGKILL of 828 as having no effect. | The campaign | It fell in a replay that then failed, and whose log was discarded by design. | The campaign expects no record of a kill during a replay. |

Comparing digests alone would have missed half of the jobs of the first row: a lost message delayed an
upload by 160 s, within the same round.

The first test of that row stopped failing without the fix once control messages went from host to host
again. The tests' scripted job now asserts that no envelope is uncollected after a checkpoint.

## Wrong guess

A scenario's crash kills a relay's process without refilling the permits, which looked like a leak. Three
scenarios on one core did not hang: a cell holds the clock until it has settled, one slot before a fault,
so it has no permit then.

## Not repeated

`fault_cost.py` compares CPU times, and the machine was too busy. Its figure left the manual; campaign-limits.md
has the last one. The other limits of that file were met again on a99700c, with fewer seeds:
docs/reference/guarantees.md has the figures.
