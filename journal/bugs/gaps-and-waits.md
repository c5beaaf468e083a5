# The longest commit gap included the drain, and the longest wait one version too many

## Found by

The browser test of the reports, and the independent test of a study.

## Symptom

The best job of a study had the longest gap, 1,066 s. A relay that was in every version had `longest_wait_versions` = 1 in `results.csv`.

## Cause

The last gap ran to the end of the drain, in which no relay trains. The wait was the distance between two inclusions, not the versions in between.

## Fix

Gaps end when training stops, as in P4's check; reports and `results.csv` correct an earlier release's summary. The column counts the versions missed.
`measures.json` keeps the distance, which is its documented definition and the unit of F2's check.

## Test

`test_gaps_and_waits_end_when_training_stops` and the test after it in `tests/experiment/test_conservation.py`. The test of the last gap in
`test_results.py` expected the drain to count, and now expects the exact gap until the stop.
