# A species without validation clips satisfied the recall floor

## Found by

The independent test of the clients (`min_class_recall_skips_absent_class`).

## Symptom

The target was reached with a species at test recall 0.

## Cause

The stop rule accepted a NaN recall.

## Fix

NaN satisfies no floor. Such a job could never reach its target, so a new one is refused with the species' names, unless `stop.exempt_classes` has them.

## Test

`tests/experiment/test_recall_floor.py`.
