# A print in the user's code made --json invalid

## Found by

The independent test of the clients.

## Symptom

The text preceded the JSON of `plan`, `verify` and `evaluate`.

## Cause

The user's code inherited the command's standard output.

## Fix

With `--json`, descriptor 1 is standard error until the result is printed, which also covers children and native code. No cost.

The first fix flushed only Python's buffer, so a native library's `printf` followed the JSON at exit. `PYTHONUNBUFFERED` hides that. The C library's buffers are now flushed too.

## Test

`test_printed_text_stays_out_of_json` in tests/plugins/test_ordinary_code.py.
