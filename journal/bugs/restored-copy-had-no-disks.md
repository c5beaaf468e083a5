# A restored checkpoint copy had no disks

## Found by

The independent test of the operator's commands, with two SIGTERMs.

## Symptom

A local resume from a worker's checkpoint deleted `nodes/`. If it was interrupted before its replay ended, `recover` exited with 2 and `verify` with 1. Without `checkpoints/`, the next resume was refused.

## Cause

The copy has no `nodes/`, so its installation listed the run's disks as obsolete.

## Fix

The disks are extracted from the checkpoint before the copy is installed, and the copy includes `clock.json`, which a cold start needs. Keeping the former disks would not do: they lack the copy's versions and hold those of a discarded drain. Each restore now writes the disks once more.

## Test

`test_restored_copy_has_disks` in tests/experiment/test_received_records.py
