# BirdNET's placeholder became a species

## Symptom

`nocall` was a class beside the one of `--no-call-class`, with the same kind of sound.

## Cause

BirdNET writes that row into the table of a recording without detections.

## Fix

Such a row now equals a table without rows.

## Test

`tests/data/test_label_layouts.py`
