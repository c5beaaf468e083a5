# A single job trained on a mapped file that was edited

## Found by

The independent review of the fixes.

## Symptom

A layer read a table from `np.load(..., mmap_mode="r")`. After an edit in place, the job finished with the new values and the original's hash.

## Cause

A file is checked when it is opened, and the snapshot of a layer's state skips read-only arrays.

## Fix

Each pass of the user's layers first compares the digest of each such array's file, which is cached while the file is unchanged. The pass during which the edit happens can still use the new values.
A file that a layer keeps open in another way is not covered.

## Test

The first test of `tests/experiment/test_unobserved_effects.py`. The second is an expected failure for the open file.
