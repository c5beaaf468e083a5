# One flipped bit in `checksums.sha256` failed every resume

Found by the [damage matrix](../damage-matrix.md).

## Symptom

A line of an interrupted run named `versions/000004.jsoo`. The resumed job reached its end five times, and then failed because that file "was damaged or deleted while the job ran".

## Cause

The check at the job's end required every file that a line names, and expected a replay to write it.

## Fix

Until the job is complete, the versions' files are derived from their numbers and manifests, not from the lines. A line still counts for an earlier format's version, whose sum no manifest implies. It costs nothing.

## Test

`test_resume_needs_no_file_that_only_a_damaged_checksum_line_names` in `tests/experiment/test_damaged_records.py`
