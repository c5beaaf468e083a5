# An algorithm that read `context.step_count` failed with local epochs

## Found by

An independent test of format 5's algorithms and stored runs.

## Symptom

With `local_epochs` and unequal sensors, `context.step_count` raised an error in `correct_change`, in the first round. Extending such a run of format 5 made it a failed job, which no edit of the code could continue. `range(context.step_count)` failed likewise under `splitfed_v1`, where the count had become a fraction.

## Cause

The context raised whenever the halves' counts differed. Format 5's manual says that only of `splitfed_v2`, and the front's count had become a mean.

## Fix

Only `splitfed_v2` raises. Under `merged`, a relay's `step_count` is again the steps that it completes, and `step_counts` has each tensor's.
A mean count is a float that also serves as an index, rounded. A plain integer would have made SCAFFOLD's division inexact again.

## Test

`test_whole_change_may_read_the_relays_step_count_with_unequal_sensors` and `test_mean_step_count_is_rounded_only_as_an_index` in `tests/plugins/test_sensor_copies.py`.
