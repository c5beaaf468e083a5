# Tied weights diverged under a random plug-in

## Found by

The independent test of the clients (`tied_weights_diverge`).

## Symptom

Two names of one parameter ended 18% apart, and `evaluate` differed from `metrics.csv`.

## Cause

Strategies, algorithms and codecs got each name as a tensor of its own.

## Fix

They get only the first name, so a global norm also counts the parameter once. The other names repeat its gradient, change, encoded bytes and new value, so no size changes. `run.json` has `parameter_aliases` for `verify`. A job of a former format keeps separate names, so that its versions can still be recomputed.

## Test

`test_tied_weights_are_one_value` in `tests/plugins/test_round_values.py`.
