# A local buffer with a large initial value became 0

## Symptom

An observer's minimum that starts at 1e30 or 1e7 was 0 in a relay's model instead of 0.05, with exit 0. One that starts at infinity was refused, with advice to use `register_buffer`, which it did.

## Cause

Only merged buffers had the handling of sentinels. A local one added a float32 difference to its initial value.

## Fix

Local tensors use `LargeBuffer` too.

## Test

`test_local_buffer_replaces_a_large_initial_value` in `tests/plugins/test_local_tensors.py`.
