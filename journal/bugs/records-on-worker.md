# A live run on a worker was called no run directory

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

`report` and `verify` exited with 2 and said only that there is no `run.json`.

## Cause

A job whose root is on a worker sends its records at its end. Until then there is nothing to verify.

## Fix

At first only the message said so. Now `report`, `verify`, `history` and `recover` unpack the copy of the last checkpoint into a temporary directory, and read that.
`recover` takes the disks from the checkpoint, also in a `superseded/` directory, and the frozen parameters, which no checkpoint has, from the file of version 0.
Before the first checkpoint, the exit status stays 2, as for a job that has not begun. Each command needs the records' size under `TMPDIR`.

## Test

`tests/experiment/test_copied_records.py` and `tests/experiment/test_repeated_commands.py`.
