# `context.step_count` was wrong for the back half under SplitFed V2

## Found by

The independent test of the clients (`scaffold_splitfed_v2_step_count`).

## Symptom

SCAFFOLD's control variate of the back half was too large by the number of sensors.

## Cause

The back takes a step for each sensor, but the context had one count.

## Fix

`context.step_counts` has each tensor's count, and the example uses it. During the steps, the relay's `step_count` is the back's. No single number is right for the whole change, so reading it there is an error that names `step_counts`.

## Test

The last two tests of `tests/plugins/test_round_values.py`.
