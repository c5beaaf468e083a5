# A copy of an interrupted spread run failed once its original was renamed

Found by a review of copied runs.

## Symptom

The copy's cold start found no disks.

## Cause

The original's resume takes the disks from the workers into its `interrupted-disks/`, and the copy knew only the original's former path.

## Fix

The disks' directory has a unique name, so the copy looks for it in every directory beside that path and beside itself. This is partial: an original that is deleted, or moved elsewhere, still takes the disks with it. Keeping them on the workers would cover that, but nothing would ever know when to delete them.

## Test

`tests/cluster/test_copy_after_lost_machine.py`
