# A matrix buffer could not change by 2048

## Found by

The project's journal.

## Symptom

A model that accumulates a covariance or a codebook's sums in a buffer had its contributions refused as `out_of_range`.

## Cause

Only buffers with at most one long axis had high words.

## Fix

Every floating-point buffer has them. `run.json` lists the names, so that `verify` reads an earlier run's sums as before.

Giving them only to the buffers that the check's steps change would spare constants, but fail for a buffer that first changes later.

Cost: such a buffer takes 8 bytes a value in a contribution instead of 4, even a constant one, unless it has `persistent=False`.

## Test

`test_buffer_trains_as_in_pytorch` in `tests/learning/test_buffer_ranges.py`.
