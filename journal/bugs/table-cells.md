# Four cells of the pages were wrong

## Found by

The browser test of the reports.

## Symptom

Omitted holders were counted as ranges. The weakest species had the regions of the first seed. Settings sorted as text, with 1e-05 last. A failed
job had one simulated time on its short page and another in its report.

## Cause

Each cell was computed from less than its column says: ranges, one job, a label, and the last commit.

## Fix

They use relays, all complete jobs, the rank of the swept values, and one function for both pages.

## Test

`tests/experiment/report/test_claims.py`.
