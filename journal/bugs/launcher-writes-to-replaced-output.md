# A launcher took another run at its output path for its own

Found by an independent test that renamed a suspended command's output, or changed a symbolic link.

## Symptom

The command reported the other run's result with exit 0, or replaced its summary by a failure.

## Cause

The lock is held on an inode, but every access goes by path.

## Fix

A command resolves its output's symbolic links once. After each wait, it checks that the path still has the lock file that it holds, and otherwise exits with 1 without writing. [The fork server](suspended-job-writes-to-replaced-output.md) ends the job's own processes.

## Test

`tests/experiment/test_replaced_output.py`
