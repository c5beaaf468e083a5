# Dates and a data set's top directories became the classes

## Found by

An independent test of the audio import.

## Symptom

`2026/05/owl/` gave the classes `05` and `06`. BirdCLEF 2024 gave `train_audio` and `unlabeled_soundscapes`.

## Cause

Only ISO dates at one level were groups, and a level was one of splits only if all its names were.

## Fix

Dates in the common forms are groups, and so are the numbers below one. A directory such as `train_audio` that alone has subdirectories holds the species, and `unlabeled` is none. A date at the species' level is refused, unless annotation files supply the labels.

## Test

`tests/data/test_label_layouts.py`.
