# A fraction of 0.07 had 8 victims among 100

## Found by

The independent test of a study.

## Symptom

One victim too many for 0.07, 0.55 and other fractions.

## Cause

`ceil` of a floating-point product that is slightly above an integer.

## Fix

The product is exact, from the fraction's decimal digits. No other count is rounded up from a fraction.

## Test

`test_fraction_of_the_targets_is_exact` in `tests/simulation/test_fault_victims.py`.
