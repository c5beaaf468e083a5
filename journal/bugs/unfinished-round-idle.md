# An unfinished round counted as idle time

## Found by

A recomputation of the reports from the history.

## Symptom

A relay that had trained for 37 of 60 s before its crash was idle for all 60.

## Cause

Only a `training_finished` row ended a round.

## Fix

A relay's crash, a cold start and the stop end it too.

## Test

`tests/experiment/report/test_unfinished_work.py`
