# The floor was averaged over fewer versions than configured

## Found by

The independent test of a study.

## Symptom

`class_recall_versions = 10` was met with 4 evaluations, one of them version 0's.

## Cause

The slice of the last evaluations was shorter than the setting.

## Fix

With a floor, the target needs that many trained versions. The default's earliest target is version 3 instead of 2.

## Test

`tests/experiment/test_class_recall_window.py`.
