# Concurrent exports failed, and silenced the caller

## Found by

The second independent test of the clients.

## Symptom

`export_run` in threads gave false refusals, and left `sys.stderr` and logging disabled.

## Cause

`torch.export` is not thread-safe, and neither is saving and restoring those settings.

## Fix

An export holds the lock under which a model is loaded and run.

## Test

`test_export_works_in_threads` in `tests/inference/test_other_conditions.py`.
