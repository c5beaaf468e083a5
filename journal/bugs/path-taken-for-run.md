# Runs with one path took and deleted each other's files

Found by independent tests with two launchers, and with a deleted run.

## Symptom

A launcher on another machine deleted the first's uncollected result. Two runs shared an outbox, and a new run got the artifacts of a deleted one, also on one machine.

## Cause

Attempts, outboxes and killed tasks' workspaces named their run by its absolute path.

## Fix

They name [its identity](../run-identity.md). Files of format 5 on a worker have none, so a command names them and leaves them.

## Test

`tests/records/test_run_id.py`; the tests of a moved run, another run and format 5 in `tests/cluster/test_retained_attempts.py`; `test_checkpoint_saves_files_and_the_next_command_the_rest` in `tests/user_code/test_artifacts.py`
