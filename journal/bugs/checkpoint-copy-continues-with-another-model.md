# A job continued from a checkpoint's copy with another model

## Found by

An independent test of resumes.

## Symptom

After a pre-emption and the upgrade of a library, a joined job continued with other layers, under a clean verdict.

## Cause

The comparison of logits read `probe-logits.csv`, which a checkpoint's copy lacks.

## Fix

Without that file, it takes the logits from the checkpoint's evaluations and the clips from the data set. Copying the probe files would have put private clips into the copy. A joined command then exits with 2, and leaves the checkpoint.

## Test

`test_checkpoint_is_not_continued_with_another_model` in `tests/joining/test_only_copy.py`.
