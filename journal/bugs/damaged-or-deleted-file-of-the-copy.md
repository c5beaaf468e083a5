# A defect in the launcher's copy cost more than a repetition

Found by a review of the incremental copy, and an independent test of `--cluster`.

## Symptom

Deleting one of its files during a transfer failed the job. A damaged last checkpoint and a lost worker restarted the job from version 0.

## Cause

Every OSError of the launcher's files counted as a failure of its storage. A restore knew only the last checkpoint, and a worker got no other.

## Fix

An absent file repeats the transfer, unless the same path is absent twice. A result's file that is deleted halfway is not continued with a hole. A restore falls back on the tree's last intact checkpoint, for which it needs no saved state.

## Cost

If no former attempt of the job can be reached, its upload includes the earlier checkpoints.

## Test

`test_damaged_copy_restores_an_earlier_checkpoint` and `test_deletion_*` in `tests/experiment/test_record_copy.py`
