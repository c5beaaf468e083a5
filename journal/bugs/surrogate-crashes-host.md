# An exception that named a non-UTF-8 file crashed its host

## Found by

The independent test of the clients.

## Symptom

The job reported crashed processes instead of the policy's exception.

## Cause

MessagePack cannot encode a lone surrogate.

## Fix

`describe_failure` escapes them, for all of its callers. No cost.

## Test

`test_exception_may_name_a_file_that_is_not_utf8` in tests/plugins/test_ordinary_code.py.
