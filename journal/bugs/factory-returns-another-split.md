# `data.factory` returned another split later

## Symptom

A factory divided its sites by the order of a set. `evaluate_run` in a program without `PYTHONHASHSEED=0` gave the losses 1.577 and 1.545 for a version whose test loss was 1.634: its test split now had training clips.
An unsorted listing of a copied directory can do the same to a resume. A split from `numpy.random.default_rng()` was accepted if one process converted all items, so two runs had two digests.

## Cause

A job trusted equal code and files to give equal splits. The second read of its items used the objects that had converted them.

## Fix

The second read uses new copies of the user's modules. `run.json` stores a sample of each split, which a resume and `evaluate` compare.

A digest of all clips was rejected: a spectrogram's rounding depends on the CPU, so a run could not be evaluated on another machine. The sample has the labels' digest, and one projection for each of 64 clips, with a tolerance of 1% of their deviation.
It detects another division or order, but not an edit of a few files in `files.external`.

## Test

`test_unseeded_split_is_refused` and `test_later_use_needs_the_same_splits` in `tests/data/test_dataset_factory.py`.
