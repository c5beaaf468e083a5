# A damaged summary counted as the job's result

Found by the [damage matrix](../damage-matrix.md).

## Symptom

With a flipped bit in a key of `summary.json`, an extension ended with a traceback. With one in a value, `--resume` ran nothing and returned that value.

## Cause

A summary that parsed and had a complete status marked the job as complete. Only a transfer compared it with its checksum.

## Fix

Replaying a job whose summary differs from its checksum [changed complete jobs](repair-changed-complete-jobs.md) whose summary was only reformatted, and was undone. A continuation now refuses that job, changes no file, and names the remedy: `--resume` writes a deleted summary again.

## Test

`test_damaged_summary_is_refused_until_it_is_deleted` in `tests/experiment/test_damaged_records.py`
