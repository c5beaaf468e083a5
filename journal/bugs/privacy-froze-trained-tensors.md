# Privacy froze tensors that training changes

## Found by

An independent test of pairs of learning features.

## Symptom

A parameter that a layer updates itself, and a variance that started above 2,048, stayed at version 0 without a message.

## Cause

Every parameter without a gradient counted as constant, and every buffer with a large value as one with sentinels. `corrupt_update` skipped the latter too.

## Fix

Only the check's finding makes a tensor constant, and a later change fails the job. Only the elements that hold a sentinel are fixed, and the job names them and any integers.

## Test

`tests/plugins/test_private_tensors.py`.
