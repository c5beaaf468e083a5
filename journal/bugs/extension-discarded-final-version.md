# An extension discarded a final version at the time limit

## Found by

Reading the rewind's comparison, then a test.

## Symptom

If the final version committed exactly at `stop.max_time_s`, an extension moved it to `before-rewind/` and computed it again without comparing it. After an interruption, `versions/` lacked it.

## Cause

A version is final up to and including the limit, but the rewind discarded everything from the stop's time on. A stop for depleted batteries has the same boundary.

## Fix

The rewind records whether it keeps a version at its own time. Its time stays, because the outcomes and checkpoints of that slot follow the stop.

## Test

`test_extension_keeps_a_final_version_at_the_time_limit` in tests/experiment/test_kept_records.py
