# A damaged summary counted as the job's result

Found by the [damage matrix](../damage-matrix.md).

## Symptom

With a flipped bit in a key of `summary.json`, an extension ended with a traceback. With one in a value, `--resume` ran nothing and returned that value.

## Cause

A summary that parsed and had a complete status marked the job as complete. Only a transfer compared it with its checksum.

## Still open

Replaying a job whose summary differs from its checksum [changed complete jobs](repair-changed-complete-jobs.md) whose summary was only reformatted, and was undone. `sha256sum -c checksums.sha256` finds the damage, and `--resume` writes a deleted summary again.

## Test

`test_resume_replaces_a_damaged_summary` in `tests/experiment/test_damaged_records.py` is an expected failure unless the file is deleted.
