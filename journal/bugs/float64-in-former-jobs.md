# A stored job with a float64 tensor could not continue

## Found by

The independent review of the fixes.

## Symptom

A format-3 run whose model has a persistent float64 buffer was refused on a resume or extension as "started with another model". `load_model` built the float64 model, which that job had not trained.

## Cause

Earlier releases converted every model with `float()`. The fix in [float64-tensors.md](float64-tensors.md) also applied to their jobs.

## Fix

A job that began in a former format, and a fork of it, keeps the conversion, in training and in every use of its model.

## Test

`tests/experiment/test_former_models.py`.
