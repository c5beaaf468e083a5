# A job that was added to an earlier sweep lacked three fixes

## Found by

An independent test of upgrades and restores.

## Symptom

With `model.frozen = ["1.*"]`, its running statistics changed in every version, under `formulas = "format 6"`. The checks of wrapped data sets and of the outputs' order were off too.

## Cause

Those fixes depended on `runtime.reader_format`, which a sweep passes to its new jobs, and a run's `scenario.toml` to a study that has it as `base`.

## Fix

They depend on [`runtime.learning_format`](../learning-format.md), which no new job inherits.

## Cost

None.

## Test

`tests/experiment/test_learning_format.py`.
