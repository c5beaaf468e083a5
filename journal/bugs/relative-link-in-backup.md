# A replay lost disks behind a relative symbolic link

## Found by

The independent review of the fixes.

## Symptom

With `nodes/` as a relative symbolic link, `recover` found no version during a replay, and `verify` reported violations.
After a kill at that time, `--resume` refused the run. A replay that failed ended as a failed job.

## Cause

The link was moved to `before-replay/`, from where its target does not exist.

## Fix

Such a link is made absolute before it is moved. As before, a replay that catches up leaves a plain directory in its
place, and does not delete the target.

## Test

`test_relative_link_survives_an_interrupted_replay` in tests/experiment/test_replay_backup.py
