# A version of formats 1 to 3 loaded as another model

## Symptom

Release 8374605 trained a model with a float64 buffer of frequencies, whose cosine scales the input. For one clip, its
`load_model()` gave the logits 0.454, -0.055, -0.126 and -0.260. The same version then loaded with 0.323, -0.034, 0.045
and -0.156, without a message. `evaluate`, `predict` and `export` use the same loader.

## Cause

Formats 1 to 3 converted the whole model to float32. The migration removed that conversion from running jobs, and with it
from the loader and its test. Those runs store no logits that would have shown the difference.

## Fix

The loader converts the model for each version that one of those formats computed, also after the job's migration.

## Test

`test_version_loads_with_the_buffer_type_that_trained_it` in `tests/experiment/test_migration.py`
