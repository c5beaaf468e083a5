# A failed report hid a failed job's reason

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

If the report failed too, the command printed only that error.

## Cause

The exception left `run_job` and `run_sweep` before they returned the result that has the reasons.

## Fix

The message lists each failed job with its reason.

## Test

`tests/experiment/test_repeated_commands.py`.
