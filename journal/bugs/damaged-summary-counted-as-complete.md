# A damaged summary counted as the job's result

Found by the [damage matrix](../damage-matrix.md).

## Symptom

With a flipped bit in a key of `summary.json`, an extension ended with a traceback. With one in a value, `--resume` ran nothing and returned that value.

## Cause

A summary that parsed and had a complete status marked the job as complete. Only a transfer compared it with its checksum.

## Fix

A job whose summary differs from its checksum is replayed, like one with a short log. Each command that opens a stored job reads its list of checksums once more.

No replay reproduces a job of an earlier release or one with an unplanned fault, so such a job stays complete. Commands that only read a run do not compare the summary either. `sha256sum -c checksums.sha256` finds the damage.

## Test

`test_resume_replaces_a_damaged_summary` in `tests/experiment/test_damaged_records.py`
