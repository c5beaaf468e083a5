# A closed standard output crashed the fork server

## Found by

The independent test of stress.

## Symptom

`orbitsplit run ... >&-` ended with a traceback.

## Cause

`sys.stdout` was None, and another file could get its descriptor.

## Fix

The command, the executor and the fork server open `/dev/null` in place of a closed stream.

## Test

`test_job_runs_without_standard_streams` in `tests/cli/test_slow_jobs.py`.
