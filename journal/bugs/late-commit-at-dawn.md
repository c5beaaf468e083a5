# The first commit at dawn misses rule 1 of P4 (open)

**Symptom.** The guide's first field scenario had batteries of 0.05 Wh, so for an hour and a half no relay could train. The first commit afterwards came 12 s after its deadline, and the job exited with 1.
Over the whole week, each of three seeds missed all seven dawns. With 0.1 Wh and the daily outage at 15:00 UTC instead of 04:00, two seeds had no violation.

**Cause.** After a gap of over 3W, the first eligible interval ends exactly when the ideal cycle does. That cycle takes each relay's fastest usable sensor, here 93 s. The relay draws five sensors and
waits for the slowest, which took 107 s. With one region of three relays and no loss, the miss occurs for one of two seeds with `sensors.step_time_sigma = 0.3`, and for neither with equal sensors.

**Not fixed.** A relay would have to train with its fastest sensors alone whenever the round is overdue, which changes whose clips are learned. No contribution is lost, and the verdict reports the miss.
The guide's batteries now last long enough for one region to be awake at all times, and it says what smaller ones cause.

**Test.** `tests/simulation/test_commit_at_dawn.py`, an expected failure.
