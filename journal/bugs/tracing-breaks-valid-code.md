# The tracing of inputs broke valid jobs

## Symptom

`safe_open` failed in an annotation or in `isinstance`. With the output on SMB, a plug-in's first read of a file failed the job.

## Cause

A function replaced the class `safe_open`. The log of opened files was read through a second descriptor while it was locked, and SMB's locks are mandatory.

## Fix

With [snapshots](../snapshot.md), no library is wrapped, and the log of inputs needs no lock.

## Test

`test_libraries_are_not_replaced` in `tests/user_code/test_access.py`. No test mocks SMB.
