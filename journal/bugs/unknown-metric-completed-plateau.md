# Unknown metrics completed a plateau

## Found by

An independent test of the fixes for upgrades.

## Symptom

After a lost file of `audit/` and a cold start, a job stopped on a plateau at version 9, and its intact copy at 15. An unknown recall also counted as 1 in the floor's mean.

## Cause

NaN meant a version without improvement, or a class that no relay has.

## Fix

A version whose `local_macro_recall` is NaN restarts the count, in the job and in the verifier, and adds no recall to the floor. Only skipping it could still stop early, because it may have improved. A diverged loss is NaN too, but its recall is 0, so it still counts.

## Cost

If an affected relay never contributes again, only a limit stops the job.

## Test

`tests/experiment/test_learning_format.py`.
