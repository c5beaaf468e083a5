# A replay rolled the final version back

## Found by

The second independent test of the operator's tools.

## Symptom

During a replay, and after an interrupted one, `evaluate` and `load_run` used version 2 of 40.

## Cause

Each attempt emptied `metrics.csv`, from which readers take the final version.

## Fix

The new rows go to a temporary file until they have caught up. A copy in `before-replay/` would have helped neither a cold start nor a program that reads the file itself.

## Test

`test_replay_keeps_the_metrics_until_it_has_caught_up` in `tests/experiment/test_continued_results.py`.
