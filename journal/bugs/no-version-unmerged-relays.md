# A job without any merge named no unmerged relay

## Found by

An independent test of short jobs with carriers.

## Symptom

A job that stopped before its first version had no `unmerged_relays`, and so no warning.

## Cause

`list_unmerged_relays` treated final version 0 like a job without a final version.

## Fix

It tests for `None`.

## Test

`test_job_without_any_merge_names_every_relay`
