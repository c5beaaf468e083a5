# The verdict had allowances that the promises do not list

## Found by

The independent review of the code.

## Symptom

Planted violations passed: see the tests.

## Cause

Each allowance was added for a real case, and was wider than that case needed.

## Fix

### Removed or narrowed

| Allowance | Now | What that exposed |
|---|---|---|
| A lost control message extended both the fetch and the upload | It extends the fetch only. | |
| A fault up to W later excused unlogged gradients | A planned fault must precede the end of that training. An unplanned one has another clock's time, and keeps W. | |
| W/2 for a pause or an outage, and a pause as the third loss | Only a crash counts. Three silent replicas are a partition. | Misses of P4 in seeds 7100299 and 1007100385, of 1,500 |
| Slowed holders slowed P3's clock | 3W, or twice the time that the copies need at the slowed rate | |
| Every late rotation | It is judged like a handoff. | A bug: [late-rotation.md](late-rotation.md) |
| A term that started too late | No excuse | A bug: [first-term-sets-at-once.md](first-term-sets-at-once.md) |
| W/2 on lossy crosslinks, and 3W on unreliable ones | Only if the handoff arrived before the setting, which is all that F1 asks | A miss of F1 in geometry 1000092148, with 20% failed contacts, of 149 jobs |
| 3W after a fault | W/2 for each victim, and the time that a satellite is paused, slowed or partitioned | |
| W/2 after the crash or pause of a replica or the successor | No excuse for up to two, except as docs/guarantees.md lists | Misses of F1 in seeds 23000047, 23000606 and 23000746. They pass with the later protocol, which hands off to a replica, and none of 717 seeds then violates F1. |
| Any delay without another satellite's pass within four hours | The handoff is due at the next rise. | |
| The planned training, in the independent checker | At most the relay's longest whole training, except in a fork | |
| A new wait after every training without a result, in the independent checker | Not if it went stale within its planned time | |
| Steps of W/256 and W/40 between interval starts | `verify` skips only a range over which the cycle's times are linear, and halves the step otherwise. The independent checker advances by the excess, between all edges. | |

### No longer taken on trust

| Value | Compared with |
|---|---|
| W | The median pass in `contacts.csv`, or else the plan, built again. That takes 0.1 s for 200 relays. |
| W, in the independent checker | The plan's first four hours. Its whole first day gave a false alarm in one of 149 geometries. |
| The planned training | The relay's longest whole training |
| A real training's duration | The planned timeouts and its transfers' times, which the simulator logs in `TrainingComputed`. A first bound, from the transmission times alone, was up to 4 s too short in 17 of 800 seeds; it now includes each transfer's rounding and reply. None of 73,416 trainings exceeds it. |
| A payload's digest and size | The worker's result, in the same row. Requiring equal checksums for equal digests was tried, but a relay that sends an old payload has those too. |
| An attachment | The sensor's moves, restarts and repeated rounds |
| A relay's wait, in the independent checker | The manual's bound, written again in `checker/inclusion.py` |

### Within the promises

- **A term over no region.** F1 is about the relays that the aggregator serves, and this one has none. An earlier count of 15 late geometries among 76 took such a term's start for its setting, so those were no misses.
  The term is now judged at the end of its satellite's first real pass.
- **A resume's cold start** loses every satellite at once, so it is a third loss.
- **Rows that a power loss may have removed,** and the disks of an unfinished job on a cluster, give `partial` and never `ok`.

### Needed by every protocol

F1 cannot hold if the aggregator itself is lost, paused, slowed or cut off, from before its state has crossed until it sets: no message leaves it in time.
The same holds if crosslinks separate it from the others, or if each satellite that it sends to is paused in turn, because the promises limit only losses.

### Still open

These remain, without a proof that every protocol needs them in full:

- F1 excuses a late handoff after any involved satellite is slowed or partitioned, and after a takeover within W/2 of the setting.
- P4's cycle is prolonged by a real training. No protocol can train faster than slowed sensors, but the limit also includes this protocol's timeouts.
  An incomplete campaign without that allowance found no miss; it was not tested further.
- F2's wait begins again after a relay's restart or pause. No protocol includes a relay that restarts before every upload, but one restart need not cost a whole bound.
- F2 counts an unfinished attempt up to the timeouts of the fleet's slowest sensor. The independent checker does not limit a finished attempt by the worker's row.

## Test

`tests/verify/test_unlisted_allowances.py`, `tests/verify/test_links.py` and `tests/checker/test_verdict_limits.py`.
The exposed misses are expected failures in `tests/seeded/test_deadlines.py` and `tests/faults/test_late_handoffs.py`.
