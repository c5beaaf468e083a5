# A fork of an earlier run stopped on another column

## Found by

An independent test of upgrades and restores.

## Symptom

The unchanged fork of a format 5 job with local tensors met its target at version 5, which its source had missed in 8. A fork at version 7 was refused.

## Cause

The column followed from the format in `run.json`. A fork that replays from version 0, and a run of the source's `scenario.toml`, begin in format 6.

## Fix

It follows from [`runtime.learning_format`](../learning-format.md).

## Cost

None.

## Test

`tests/experiment/test_learning_format.py`.
