# A quoted key among a factory's arguments was split

## Found by

The independent test of the clients.

## Symptom

`scales = { "head.weight" = 0.0 }` reached the factory as `{"head": {"weight": 0.0}}`, so the setting was silently ignored.

## Cause

Every key of every table was parsed as a dotted path, which `--set` and a sweep's grid need.

## Fix

Keys inside an argument's value are literal. A dotted path can quote a part, and `format_key` quotes those that would not parse back,
because a sweep formats and parses its overrides.

## Test

`tests/scenario/test_argument_keys.py`.
