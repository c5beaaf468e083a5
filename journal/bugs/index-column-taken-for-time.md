# An index's other columns were taken for times, or its times ignored

## Found by

The independent review of the fixes, and the independent test of users' files.

## Symptom

An index with a temperature column `T2` was refused, which release 8374605 had loaded. Times in columns that no pattern knew still labelled whole files.

## Cause

Only a column's name was judged.

## Fix

`data/index_times.py` also reads the values. A name such as `T1` counts only as one of a pair whose values are ordered times. Columns of any name count if they are
such a pair and tell apart rows of one file and species, which would otherwise be copies. With one row for each file and species, unknown names cannot be told from frequency limits.

## Test

The first four tests of `tests/data/test_survey_evidence.py`.
