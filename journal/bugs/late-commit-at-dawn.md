# The first commit at dawn missed rule 1 of P4

**Symptom.** The guide's first field scenario had batteries of 0.05 Wh, so for an hour and a half no relay could train. The first commit afterwards came 12 s after its deadline, and the job exited with 1.
Over the whole week, each of three seeds missed all seven dawns. The guide's batteries were then enlarged, which only hid it.

**Cause.** After a gap of over 3W, the first eligible interval ends exactly when the ideal cycle does. That cycle takes each relay's fastest usable sensor. The relay drew five and waited for the slowest.
It already limited a training to 1.5W so that slow sensors delay no commit, but each attempt got the whole 1.5W again, however long the relay had waited for a sensor.

| Option | Result |
|---|---|
| The verdict's cycle takes the real draw, or the median sensor | Rejected. The promise says that a relay *could* train, and it could have been faster. A relay that invites a slow sensor would excuse itself. |
| The cycle takes the fastest `sensors_per_round` sensors | Rejected. It only helps a relay that has no more sensors than it draws. |
| Only the fastest sensors train whenever the round is overdue | Rejected. With sparse coverage nearly every round is, so slower sensors would never train. |
| The limit runs from the first attempt on a version | Chosen. It changes nothing for a relay that had a sensor at once, is out of contact, or whose round is not overdue. |

**Fix.** The last option, in `protocol/training/stragglers.py`. With three relays and `sensors.step_time_sigma = 0.3`, seeds 0 and 1 were 10.5 and 2.5 s late. Seeds 0 to 3 now commit 6 s before the deadline.

If all sensors wake together for one training only, every training would be shortened. So a relay never shortens two in succession: a commit that is reported as seconds late costs less than clips that are never learned.

Before dawn a relay also tried to train at the end of every charge period with any gain, although no sensor could pay yet. It now waits until the gains reach the least shortfall of its sensors.

**Tests.** `tests/simulation/test_commit_at_dawn.py`, and `test_wait_for_sensors_shortens_only_the_next_training` in `tests/protocol/test_stragglers.py`.
