# The standardisation depended on every relay's private clips

## Found by

An independent test of pairs of learning features.

## Symptom

Other clips at one relay moved all 40 payloads, together by 3.8 clip norms, where `replacement_epsilon` assumes 2.

## Cause

The mean and the deviation came from the training split. The model's check, which decides the constant buffers for all relays, used it too.

## Fix

A private job takes both from the validation or the test split. Stored jobs keep theirs through `privacy.public_moments`. See [the decision](../private-tensors.md).

## Test

`tests/plugins/test_private_tensors.py`.
