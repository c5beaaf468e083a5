# Weight decay changed unused parameters

## Found by

The project's manual, and the independent test of the clients (`unused_parameter_decay`).

## Symptom

Weight decay, momentum and Adam's step count applied to a parameter that a step did not use, or that precedes a `detach()`.

## Cause

A zero gradient stood for None.

## Fix

A chain records which gradients its stages write, and the optimiser skips the other tensors, with a step count for each. None also passes between stages and across the cut.
Taking an all-zero gradient for None would be wrong, because a dead ReLU gives one too, so a sensor's buffer has a flag. The simulated links carry the same bytes.

## Test

`test_parameter_without_a_gradient_takes_no_step` in `tests/learning/test_model_conditions.py`.
