# A later resume erased replay_failure

## Found by

The independent test of the operator's tools.

## Symptom

The summary listed a resume's cold start without its reason.

## Cause

Only the attempt that made the cold start knew the reason.

## Fix

It is stored in `replay-failure.txt`, and reported while the cold start is in the job's history. An earlier release's reason is taken from its summary.

## Test

`test_replay_failure_outlasts_later_resumes` in `tests/experiment/test_write_errors.py`.
