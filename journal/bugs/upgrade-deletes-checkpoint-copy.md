# An upgrade deleted the versions in a checkpoint's copy

## Found by

The independent review of the fixes.

## Symptom

The last release was interrupted on a cluster, so the job's versions existed only in `checkpoints/copy/`. The next command deleted them and trained again.

## Cause

No job can continue from another build's checkpoint, and the copy was treated as nothing more than that.

## Fix

The launcher unpacks a copy of an earlier format to `superseded/N/`, where `load_run` and `evaluate --version` read its versions. The work is still repeated:
the nodes' disks are inside the checkpoint, in that build's encoding. A copy of the same format may suit a worker of another build, so it is not moved.

## Test

`tests/experiment/test_former_copies.py`.
