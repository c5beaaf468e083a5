# Recordings of another sample rate gave false detections

## Found by

The independent test of users' files.

## Symptom

After training at 32 kHz, every clip of noise at 8 kHz was a detection.

## Cause

The run stored no sample rate, so empty bands went unnoticed.

## Fix

The data set and the run store the training recordings' lowest and highest rate. A recording below the lowest is skipped. Frequencies above the highest
are removed, because the reverse case changes the scores too. An earlier run has no rate, and refusing would stop models that were rightly trained at a low one.
Its data set shows the bands in which each training recording has sound, and a recording is skipped if each has some in the bands that it lacks. An empty band
proves no low rate, because a loud call hides the noise. So if only some have sound there, or the data set is gone, there is a warning.

## Test

`test_recording_without_the_trained_frequencies_is_skipped` and the test after it in `tests/inference/test_other_conditions.py`, and `tests/inference/test_unstored_sample_rate.py`.
