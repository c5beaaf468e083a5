# One unreadable recording ended a prediction

## Found by

The second independent test of the clients.

## Symptom

The rows of all earlier files were discarded.

## Cause

Only `InputError` skipped a file, and a read error is an `OSError`.

## Fix

The decoder converts it. Catching it in the loop would have taken a full output disk for a bad recording.

## Test

`test_unreadable_recording_is_skipped` in `tests/inference/test_other_conditions.py`.
