# The launcher sent any file that a worker requested

## Found by

The independent review of the fixes.

## Symptom

The launcher answered a request for any file that its user can read, such as a key in the home directory, even if no job had a factory. Before, it sent only recorded inputs.

## Cause

Only the worker decided which paths to request, and a library that the user's code calls may look for its credentials.

## Fix

The launcher sends nothing unless it has sent a factory's module. It then sends no file of the system or a library, and none under a hidden entry of the home directory, unless the code is there too.

Allowing only the study's directory was rejected: an optional file or a listing elsewhere would be absent on a worker, which changes a result without a message. The rule is no boundary against
a hostile worker, because the launcher unpickles Dask's messages.

## Test

The last two tests of `tests/cluster/test_mirror_access.py`.
