# A joined sweep lost or reverted a failed attempt's artifacts

## Found by

An independent test of joined sweeps.

## Symptom

A failed extension's last artifacts were deleted. A retry overwrote stored artifacts with a checkpoint's older copies.

## Cause

Artifacts travelled only with a checkpoint or a result, and a checkpoint's side files replaced whatever was there.

## Fix

Every attempt publishes its artifacts before its lease ends. A successor collects those of all earlier leases, and a final failure adds them to the job. None replaces a stored file.

## Test

`test_every_attempt_of_a_failed_extension_leaves_its_artifacts` and `test_checkpoint_does_not_revert_an_artifact` in `tests/joining/test_only_copy.py`.
