# The fleet's largest step count stood for each sensor's

## Found by

Independent tests of pairs of learning features, and of `plan` against real jobs.

## Symptom

With local epochs, a large sensor at one relay made a sensor of another a straggler, and a sensor with too many steps was never limited, so P4 was missed. `plan` forecast 3.7 times the bytes. Under `splitfed_v1`, a discarded copy's clips still counted in the weight.

## Cause

`resolve_epochs` stores the largest count in `steps_per_round` as a bound, and the stragglers' limit, the moving sensors' weights and `plan` read it as every sensor's count.

## Fix

They use `get_step_count` of each sensor, or the expected work of each relay in `learning/training/work.py`. A `splitfed_v1` contribution counts only the copies that it averages. Averaging the others too would have changed the documented arithmetic.

## Test

`tests/plugins/test_unequal_sensors.py`.
