# Concurrent calls of `evaluate_run` could fail with a KeyError

## Symptom

With four threads on a loaded machine, one call reported `importing model.py raised KeyError`, with a directory as the key.

## Cause

`importlib.invalidate_caches` deletes each entry of `sys.path_importer_cache` that has no finder, and fails if another thread has just done so. Only one of the callers of `list_source_files` held a lock.

## Fix

`list_source_files` repeats the call after that error. A lock would not cover the user's own calls, and a forked process could inherit it while it is held.

## Test

`tests/experiment/test_import_caches.py`.
