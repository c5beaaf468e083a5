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
| W/2 after the crash or pause of a replica or the successor | No excuse for up to two, except as docs/reference/guarantees.md lists | Misses of F1 in seeds 23000047, 23000606 and 23000746. They pass with the later protocol, which hands off to a replica, and none of 717 seeds then violates F1. |
| Any delay without another satellite's pass within four hours | None. A first step made the handoff due at the next rise, which still passed one that was hours late. | A bug: [round-stays-during-long-gap.md](round-stays-during-long-gap.md) |
| Any slowed or partitioned involved satellite, and any fault of the aggregator within W | Only if the aggregator has no quorum during the last quorum write before the setting | A miss of F1 in seed 31000103 |
| A takeover within W/2 of the setting | None. The election can prefer a replica that does not set. | |
| A real training in P4's cycle included this protocol's timeouts | The simulator logs the time from each step's last reply to the timer that ended it, and that is subtracted. | |
| A new wait after the relay's crash or pause | It costs the attempt that it interrupts, and a crash the two turns. | |
| A new wait after every training without a step | Only if a fault or a setting can have removed its sensors | |
| An unfinished attempt counted up to the timeouts of the fleet's slowest sensor | Those of its invited sensors, which the simulator logs at its start if they differ | |
| Any finished attempt, in the independent checker | At most the planned timeouts, unless a fault or a setting can have hindered its sensors | |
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

- **F1 without a quorum.** A protocol may hand off as late as one quorum write before the setting, and a fault can begin just before whichever time it chooses.
  If the aggregator is lost or silent from then on, no message leaves it. If it is cut off from a quorum, P4 makes the other side take over and P1 forbids a second aggregator, so no open link leads to the successor.
- **F1 without another satellite's pass** has no successor to judge.
- **A training on slow links.** Each step needs its messages, so the configured training cannot be faster than the links of the sensors that it uses.
- **An interrupted attempt.** A relay that is down cannot fetch, train or upload. One that crashes before every upload is in no version under any protocol.
  If its crash did not end its turn, it would keep the others waiting.
- **A turn without valid work.** A relay learns that its invited sensors have failed only after it has been served, and an invalid result may not be merged.
  That can repeat in every turn.
- **F1 in a planned split.** Let the plan close every crosslink for 3W, and let every satellite set early in that time. Whichever one holds the round when the links close
  still holds it when it sets, and until they open. Knowing the plan does not help, because no choice of the holder differs.
- **P4 with a slow sensor.** Let a fault slow the links of all of a relay's sensors, until one step outlasts 3W. A version needs a contribution, and that needs a step.
  Dropping a sensor leaves only slower or equally slow ones, so the cycle must follow the real training.
- **F2 after a turn without a step.** Let each invited sensor move, sleep or fail just after its invitation, and return after the relay's timeout. The relay cannot know that in advance,
  completes no step, and is in no version for as long as that repeats. So no finite bound counts such turns.

### Still open

The last three arguments show that no protocol can do without those allowances. They do not cover their full width, so each was narrowed:

- F1 rejects a planned split if one other satellite could have received the round earlier, and held it with a quorum until the real next term. Longer sequences of holders are not searched.
- P4's cycle follows a real training only if a fault, a move or a setting can have hindered the relay's fastest sensor. That exposed [a miss](step-waits-for-slow-sensor.md).
  The recorded shortest training had combined the best rate and the best step time of different sensors, which would now have given false violations. It is that of one sensor with clips.
- Mobility excuses a turn without a step only by an arrival, a departure or a silent sensor at that relay, or a sensor of unknown location.

None of 500 seeds from 23000000 has a violation with these checks. Their sensors have equal speeds, so they do not test the second one's strictness.
The tests are `tests/verify/test_planned_splits.py`, `test_slow_trainings.py` and `test_inclusion_waits.py`.

Sleep, batteries and `round.step_timeout_s` still count by their setting alone; `tests/verify/test_usable_sensors.py` has an expected failure. So does mobility in the independent checker.

Also:

- The independent checker counts a hindered training in full, because `history` does not export the simulator's rows.

The bound after a crash is now stricter than the protocol's design. A first restart, or one with an empty disk, also forgets the stale attempts, so a relay that crashes
late in a long wait could miss it. No seed did.

## Test

`tests/verify/test_unlisted_allowances.py`, `tests/verify/test_links.py`, `tests/verify/test_inclusion_waits.py`, `tests/verify/test_unexplained_attempts.py`, `tests/simulation/test_idle_time.py` and `tests/checker/test_verdict_limits.py`.
The exposed misses are expected failures in `tests/seeded/test_deadlines.py` and `tests/seeded/test_late_takeover.py`.
