# Clips of another scale or shape were evaluated

## Found by

The first and the second independent test of the clients.

## Symptom

`evaluate` accepted another scale if the run did not standardise, or if both data sets had spectrogram settings. `predict` joined three clips into one for a model with three channels.

## Cause

The scale was known only through the standardisation, and the settings were trusted after the clips had been edited.

## Fix

A run stores its training values' moments. Settings count only while the clips have the shape and the range that `import-audio` writes.
An earlier run without standardisation has no moments, and is not checked.

## Test

`test_clips_on_another_scale_are_not_evaluated` and `test_model_of_edited_clips_does_not_predict` in `tests/inference/test_other_conditions.py`.
