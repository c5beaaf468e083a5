# `evaluate` scored recordings of another sample rate

## Found by

The independent test of the clients.

## Symptom

A model that was trained at 8 kHz had an accuracy of 0.33 on a survey at 48 kHz, without a message. `predict` was right on over 95% of those clips.

## Cause

The fix in predict-other-sample-rate.md reached only `predict`. The import's settings were equal, but the new clips had sound in bands that were empty in training.

## Fix

`evaluate` refuses such a data set, as it does other spectrogram settings. It cannot leave those frequencies out as `predict` does: a stored clip is already summed into bands and scaled. It compares the rates that the two data sets store, which are those of their training splits; a data set that stores none is not checked.

## Test

`tests/inference/test_evaluation_arguments.py`.
