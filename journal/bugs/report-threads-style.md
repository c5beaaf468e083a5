# Reports in several threads changed Matplotlib's settings

## Found by

The independent test of the clients (`write-report-threads-change-rcparams`).

## Symptom

22 of the caller's `rcParams` stayed changed, and some PDFs had Type 3 fonts.

## Cause

Each thread restored the process-wide settings that it had found, which could be another's.

## Fix

A lock encloses the style. Cost: one process draws one report at a time.

## Test

`tests/experiment/test_report_threads.py`.
