# The verdict had allowances that the promises do not list

## Found by

The independent review of the code.

## Symptom

Planted violations passed: see the tests.

## Cause

Each allowance was added for a real case, and was wider than that case needed.

## Fix

| Narrowed | Now |
|---|---|
| A lost control message that lasted from a fetch into the upload extended both | It extends the fetch only, in both checkers. |
| A fault up to W later excused a relay's unlogged gradients | A planned fault must precede the end of that training. An unplanned one has another clock's time, and keeps W. |
| Any slowdown of all holders stopped P3's clock | The clock runs at the fastest holder's fraction of its rate. That is still more than ample crosslinks need. |

Other allowances were removed on trial, on 669 seeded trials with time bounds and 76 fault-free geometries, 57 of them with lossy links.
Each exposed late events of the protocol, so it stays. That shows that this protocol needs them, not that every protocol does.

| Removed on trial | What then failed |
|---|---|
| W/2 for a paused or cut-off satellite | Seeds 7100299 (rule 4) and 1007100385 (rule 2). Nodes learn of a fault only through silence, so a long pause costs what a loss does. |
| Late rotations | Seed 2007100319, without a fault: 77.5 s late |
| W/2 for a handoff on lossy links | Geometry 91055, at a loss of 30%: 68 s late |
| A term over no region, together with one that starts too late | 15 geometries. In 13, the first was the job's first term, which begins over no region and so has "set" at 1 s. Removing either excuse alone changed nothing, because the other applies. |

A step of W/25,600 in the search for eligible intervals, instead of W/256, changed the verdict of none of the 669 trials. It was not adopted: it is sampling too, and its cost on large fleets was not measured.

These are within the promises, or are reported as unchecked:

- A resume's cold start loses every satellite at once, so it is a third loss.
- Rows that a power loss may have removed, and the disks of an unfinished job on a cluster, give `partial` and never `ok`. The run directory holds nothing more to judge.

These were not attempted. `verify` takes W, the planned training, a real training's duration, a payload's digest and a codec's size from the job's own rows.
A scheduled round's relay copies its sensors' tags. The independent checker samples every W/40, and has no bound on a relay's wait.

## Test

`tests/verify/test_unlisted_allowances.py` and `tests/checker/test_verdict_limits.py`. Each open gap is an expected failure.
