# A damaged version 0 blocked a resume, and a truncated `metrics.csv` changed the final version

Found by an independent test of an operator's commands, and a matrix of damaged files.

## Symptom

A resume refused a run whose first version was damaged, with frozen parameters even as "another model". With half of `metrics.csv`, `evaluate` used version 2 of 8 and exited with 0. An unreadable `metrics.csv` or link log failed a replay that would have written it again.

## Cause

The model was compared with version 0 before the damaged versions were restored. The final version was the file's last row.

## Fix

The comparison uses the first intact version. A complete job's final version is its summary's, and reading metrics that end before it is an error. A replay passes over those unreadable files, and a read error names its file.

## Test

`tests/experiment/test_mixed_records.py`
