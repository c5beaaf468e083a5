# A sweep's waiting jobs counted as finished

## Found by

The second independent test of the operator's tools.

## Symptom

After an interrupted extension, `status` said `finished`, and the report compared jobs of 1 and 12 versions. A changed `[energy]` had the same fault.

## Cause

`sweep.json` gets the new settings at once, and a job's directory at its turn. Both readers took any `summary.json` for the job's result.

## Fix

If a job's inputs differ from those in `sweep.json`, the launcher's own decision says whether it is pending. A plain comparison would have been
wrong for a job that ended before a limit that was raised, and for the inputs of earlier releases.

## Test

`test_job_that_awaits_new_settings_is_pending` in `tests/experiment/test_sweep_labels.py`.
