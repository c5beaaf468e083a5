# Overrides of a loaded sweep left its labels unchanged

## Found by

The second independent test of the clients.

## Symptom

`run_sweep(load_sweep(path), output, overrides={GRID_KEY: value})` trained every job with `value`. Names, `results.csv` and `sweep.json` kept the grid's values.

## Cause

The overrides were applied to each finished scenario, after the grid had been expanded and checked.

## Fix

A `Sweep` keeps its parsed definition, and is expanded again with the overrides, so it gives what its path gives. Reading the file again would have
ignored that it can change. If the caller has edited `.jobs`, there is nothing to expand: an override that changes a swept value is then refused.

## Test

The tests of overrides in `tests/experiment/test_sweep_labels.py`.
