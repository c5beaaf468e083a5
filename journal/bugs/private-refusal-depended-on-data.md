# A private contribution was refused for a non-finite relay state

## Symptom

With `[privacy]` and either `model.local` or an algorithm's relay state, a diverging round was refused as `non_finite`. That reveals a property of the data without noise.
Also, `max_release_count` was 1 for four rounds with equal payloads, which a coarse codec can produce.

## Cause

Both states were checked outside the mechanism. Releases were identified by their digest alone.

## Fix

A state that would be non-finite stays as it was, and the noised change is sent. A release's key includes its base version, and takes 8 bytes instead of a tuple of strings.

## Test

`test_non_finite_relay_state_causes_no_refusal` and `test_equal_payloads_of_different_rounds_are_separate_releases` in `tests/plugins/test_privacy.py`.
