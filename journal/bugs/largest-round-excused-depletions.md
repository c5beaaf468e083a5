# The largest sensor's round excused every depletion

**Symptom.** With `training.local_epochs`, `verify` accepted a depletion of a sensor with one clip that still had the charge of many of its own rounds.
A relay could so be excused from P4 and F2 too early. It was found by reading the code; no job is known to have done so.

**Cause.** The least that a depleted sensor must have spent was the capacity less one round, and that round had `steps_per_round` steps. With local epochs,
that setting is the step count of the sensor with the most clips.

**Fix.** The bound is an array by sensor, from its own clips and capacity (`verify/depletions.py`).

**Test.** `tests/verify/test_seasons.py::test_small_sensor_is_not_allowed_the_round_of_the_largest`.
