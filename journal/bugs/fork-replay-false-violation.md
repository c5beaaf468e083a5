# A fork violated P3 during its replay

## Found by

The independent test of the operator's tools.

## Symptom

`verify` and `report` named a violation of P3 for each version of a healthy fork that was running or interrupted before
it had reached `--at-version`.

## Cause

A fork starts with its source's version files but no disks. Until the replay has caught up, readers see that state, and
P3 looked for the copies in it.

## Fix

While the fork's `rewind.json` exists and the job has not finished, P3 reports the copies as not checked. No client of
the fork has seen a version that its source does not hold. Copying the source's disks was rejected: they hold later
versions, which `recover` would then attribute to the fork.

## Test

tests/verify/test_fork_replay.py
