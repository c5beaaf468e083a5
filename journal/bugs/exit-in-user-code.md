# sys.exit in a strategy, policy or layer gave an internal traceback

## Found by

A lead from the independent test of the clients.

## Symptom

The failure did not name the user's method and line, as any other exception does.

## Cause

Those calls caught `Exception`, which does not include `SystemExit`.

## Fix

They catch both, as the calls of factories and algorithms did. No cost.

## Test

`tests/plugins/test_system_exit.py`. Its first version wrongly expected `run_job` to raise for a failed job.
