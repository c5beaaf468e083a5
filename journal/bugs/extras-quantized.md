# `update_bits = 8` quantised the extras

## Found by

The independent test of the clients (`extras_quantized_to_8_bits`).

## Symptom

Extras of 900 and 0.75 arrived as 900 and 0.

## Cause

The 8-bit codec took every segment of the payload.

## Fix

The extras follow the 8-bit segments as int32, which costs the documented 4 bytes a value. A job of a former format keeps its payload format, because its disks hold such payloads.

## Test

`test_extras_are_exact_with_8_bits` in `tests/plugins/test_round_values.py`.
