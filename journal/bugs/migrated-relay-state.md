# A migrated relay read another tensor's state

## Symptom

None. SCAFFOLD with a tied parameter continued from format 3 with exit status 0, and `verify` passed, because it recomputes no training.
The campaign's pass was surprising, since that case had been expected to fail.

## Cause

A relay stores its algorithm's state as one vector. Format 3 had a tensor in it for each name of a tied parameter, and today's layout has one.
The longer vector was read without an error, with every later tensor shifted.

## Fix

The migration converts the vector by name, on the disk and in an outstanding contribution.

## Test

The stored run `tied` in `tests/experiment/test_migration.py`, whose algorithm raises an error if a tensor has another's state.
