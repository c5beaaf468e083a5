# A fork past its own time limit gave its source's result

## Found by

The independent test of the operator's tools.

## Symptom

A fork at version 6, with a `stop.max_time_s` just before that commit, exited with 0 and the metrics of the source's version 5. Its new settings had no effect.

## Cause

Only `stop.max_versions` was compared with `--at-version`, and the replay was satisfied because the drain committed version 6.

## Fix

The version's commit time is compared with the limit before anything is copied.

## Test

`test_version_after_the_time_limit_is_refused` in `tests/experiment/test_fork.py`.
