# An extension that could not start destroyed a complete run's summary

Found by an independent test that damaged each file of a complete run in turn.

## Symptom

With a damaged `events.log`, the extension exited with 2, but `summary.json` was gone. In a run of an earlier release, a damaged `clock.json` or log of sensors or links replaced the summary with a failure.

## Cause

Those files were first read after the summary had been deleted. A replay writes most of them again, but a migration is a cold start, which continues them.

## Fix

The check before a continuation reads the events of a complete job. If the job must start cold, it also reads every log and the clock, which costs one more pass over the logs for each migration.
A replay that fails only after it has begun still needs those files, and then fails the job.

## Test

`test_extension_with_a_damaged_log_of_events_or_clients_changes_nothing` and `test_migration_that_would_fail_a_complete_job_changes_nothing` in `tests/experiment/test_mixed_records.py`
