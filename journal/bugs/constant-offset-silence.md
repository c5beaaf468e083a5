# A constant recording gave detections

## Found by

The independent test of users' files.

## Symptom

A muted recorder with a constant offset gave detections with scores up to 0.99.

## Cause

Subtracting the weighted mean left a rounding residue, and a clip is scaled to its own peak.

## Fix

One of the frame's samples is subtracted first, which is exact for a constant.

## Test

`test_constant_recording_has_no_clip` in `tests/data/test_surveys.py`.
