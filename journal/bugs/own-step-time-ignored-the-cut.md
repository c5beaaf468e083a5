# A sensor's own step time ignored the cut, and `plan` ignored that time

## Symptom

- A sweep over `model.cut` on sensors with their own speeds ranked the deepest cut first. On the lab's fleet with 4 s for each sensor, a training took 105, 68 and 59 s at the cuts 1, 2 and 3. At the speed that gives 4 s at cut 1, it takes 105, 234 and 389 s.
- With `sensor_step_s` in `sensors.path`, "Compute per step" of `plan` showed the time derived from `model.cut`, which no sensor had.

## Cause

The only column for a sensor's speed was a time. A deeper cut then sent less and cost nothing. `plan` printed the learner's default instead of the sensors' values.

## Fix

`sensors.path` has the column `sensor_mflop_s`, and a [type](../sensor-types.md) has `mflop_s`. A fixed time remains valid input, so a sweep's report says when jobs with different cuts have the same step times. `plan` prints the median and the range of the sensors' times.

## Test

`test_own_speed_ranks_the_cuts_by_their_arithmetic` and `test_plan_shows_the_step_times_of_the_sensors` in `tests/fleet/test_type_assignment.py`, and `test_report_says_that_fixed_step_times_cannot_rank_cuts` in `tests/experiment/test_typed_jobs.py`
