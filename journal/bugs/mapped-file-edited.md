# A single job trained on a mapped file that was edited

## Found by

The independent review of the fixes.

## Symptom

A layer read a table from `np.load(..., mmap_mode="r")`. After an edit in place, the job finished with the new values and the original's hash.

## Cause

A file is checked when it is opened, and the snapshot of a layer's state skips read-only arrays.

## Fix

The first fix hashed each memmap's file before a pass. It missed the pass during which the edit happened, and every other way to keep a file open.

The guard now checks each opened file after every pass of a layer and every call of a plug-in, at the cost of a `stat`. If one differs, the job ends if that call opened it, or if
`/proc/self` shows it open or mapped. So an edit of a file that a model has read and closed still lets the job finish. A forked process also reopens such files, because it would share its parent's offset.

## Test

`tests/experiment/test_unobserved_effects.py` and `tests/experiment/test_native_reads.py`.
