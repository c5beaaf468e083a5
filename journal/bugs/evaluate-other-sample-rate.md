# `evaluate` scored recordings of another sample rate

## Found by

The independent test of the clients.

## Symptom

A model that was trained at 8 kHz had an accuracy of 0.33 on a survey at 48 kHz, without a message. `predict` was right on over 95% of those clips.

## Cause

The fix in predict-other-sample-rate.md reached only `predict`. The import's settings were equal, but the new clips had sound in bands that were empty in training.

## Fix

`evaluate` refuses such a data set, as it does other spectrogram settings. It cannot leave those frequencies out as `predict` does: a stored clip is already summed into bands and scaled. A data set that stores no rates is not checked.

The first fix compared the other data set's training split, whichever split it scored. The independent review of the fixes found that it accepted a test split at 48 kHz, and refused one at
the model's 8 kHz. `import-audio` now stores each split's rates.

## Test

`tests/inference/test_evaluation_arguments.py` and `tests/inference/test_split_sample_rates.py`.
