# A job was compared with the central baseline of another data set

## Found by

An independent test of the promises about learning.

## Symptom

Two functions of one file gave two data sets, and the second got the first's central recalls, or an IndexError.

## Cause

The key had the file's hash without the function's name.

## Fix

The key has the factories' functions without their paths. It omits `model.local`, which central training ignores.

## Test

`tests/experiment/test_central_reference_keys.py`.
