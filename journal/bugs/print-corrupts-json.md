# A print in the user's code made --json invalid

## Found by

The independent test of the clients.

## Symptom

The text preceded the JSON of `plan`, `verify` and `evaluate`.

## Cause

The user's code inherited the command's standard output.

## Fix

With `--json`, descriptor 1 is standard error until the result is printed, which also covers children and native code. No cost.

## Test

`test_printed_text_stays_out_of_json` in tests/plugins/test_ordinary_code.py.
