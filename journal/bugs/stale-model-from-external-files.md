# A repeated sweep kept a model whose external input had changed

## Symptom

A repeated sweep exited with 0 and kept its model after a directory of `files.external` gained or lost a file, after an edit of a file whose mode had changed during the first sweep, and after an edit below a directory that a variable such as `NUMBA_CACHE_DIR` names.

## Cause

Only single reads were recorded, and each doubt was resolved as "unchanged": an absent file did not count, a recent change time meant output, and a cache's directory was not tracked.

## Fix

What cannot be shown unchanged counts as changed. `snapshot/external.json` has the listing of each external path, and single reads cover the caches. [Untracked inputs](../untracked-inputs.md#external-paths) has the options.

## Test

`tests/user_code/test_external_directories.py` and `test_change_below_a_cache_variable_is_noticed`
