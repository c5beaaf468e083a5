# A killed pool left a partial batch on its worker

## Symptom

Under load, a worker's outbox kept a hidden directory after a successful command.

## Cause

Pools end by being killed. One that was staging a batch then left the staging directory, which no collection reads or deletes.

## Fix

The writer locks that directory, and the last collection deletes every unlocked one. Its files are saved again from the orphaned workspace.

## Test

`tests/cluster/test_outboxes.py`
