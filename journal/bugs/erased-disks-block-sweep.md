# One failed job with erased disks blocked its sweep

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

After a job whose faults erased every disk, repeating the sweep exited with 2 and ran no job. It advised restoring `nodes/`.

## Cause

A job without a checkpoint or a record on a disk was refused, because no cold start could follow a failed replay. That protects a
complete job from becoming failed, which an incomplete one does not need.

## Fix

The incomplete job of a sweep replays from the start and keeps its versions. Starting it anew was rejected: that would move them
to `superseded/` at every repetition. A single run is still refused.

## Test

`tests/experiment/test_repeated_commands.py`.
