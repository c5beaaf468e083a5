# An override in a mapping other than `dict` reset its table

## Symptom

With `{"fleet": UserDict(...)}` as an override, the file's other keys of `[fleet]` took their defaults: 6 relays became 200.

## Cause

`flatten_tables` descended only into a `dict`. Any other mapping was one value, which replaced the table, and msgspec accepted it.

## Fix

Every `Mapping` is a table, and every `Sequence` except text is an array, at any depth. Other objects are refused.

## Test

`tests/scenario/test_override_containers.py`
