# A failed job's outputs had different periods

## Found by

A recomputation of the reports from the history.

## Symptom

Relays that were in no version of a job of 300.5 s had waited 288 s. results.csv and measures.json had different bytes.

## Cause

Without a `training_stopped` row, the verdict's quantities ended at the last transmission's start.

## Fix

They end at the summary's `simulated_time_s`, as the measures do. The checks keep their period.

## Test

`tests/experiment/report/test_unfinished_work.py`
