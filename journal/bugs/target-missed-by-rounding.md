# A version that exactly met the target missed it

## Found by

The independent test of the clients.

## Symptom

Three recalls of 7/10 did not meet `target_macro_recall = 0.7`, and the job exited with 3. In a sweep of 18 jobs with 10 test clips for each species, two stopped a version late.

## Cause

Their floating-point mean is 0.6999999999999998. The floor's mean over versions rounds alike.

## Fix

The stop rule allows a relative error of 1e-12. The stored metrics are unchanged.

## Test

`tests/experiment/test_exact_target.py`.
