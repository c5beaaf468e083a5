# `verify` took every directory under `jobs/` for a job

## Found by

The independent test of the operator's tools, as a lead.

## Symptom

`.ipynb_checkpoints` was a job that had not started, and a user's copy of a job counted as another. A job whose directory was absent was not mentioned.

## Cause

`verify` listed `jobs/`, while `status` and `report` read `sweep.json`.

## Fix

It reads `sweep.json` too, if there is one.

## Test

`test_verify_judges_the_jobs_that_the_sweep_defines` in `tests/experiment/test_foreign_entries.py`.
