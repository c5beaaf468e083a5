# Tests failed when the job ended before their signal

## Found by

The test suite, at a load average above 100.

## Symptom

`test_killed_pool_processes_change_no_result` and `test_run_resumes_after_its_coordinator_or_fork_server_fails` each failed once.

## Cause

The job takes about a second. A test that was not scheduled for that long found no process to kill.

## Fix

`VersionGate` in `tests/cli/conftest.py` holds the job one version ahead of the test. Holding it at the awaited version
would have made every signal hit an idle job. No limit, workload or assertion changed.

## Test

Those two, and two others of the same kind in their files.
