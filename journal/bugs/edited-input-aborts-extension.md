# One edited input ended a whole sweep's extension

## Found by

The independent test of the operator's tools.

## Symptom

The sweep exited with 2 at the turn of the job that reads the file, and extended no later job.

## Cause

The scheduler raised `InputError`, so that no failure would overwrite the complete job's summary.

## Fix

That job fails only in the sweep's result and `results.csv`, and the others continue. Its directory is unchanged, so `status` lists it as pending.

## Test

`test_edited_input_fails_only_its_own_extension` in `tests/experiment/test_waiting_jobs.py`.
