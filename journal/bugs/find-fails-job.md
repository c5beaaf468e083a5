# `find` inside a workspace failed its job

## Found by

An independent test of joined sweeps, whose script searched a workspace with a recursive glob.

## Symptom

A healthy job failed with "a factory's code reads .git".

## Cause

An inotify event has no process id. [The fix for `du`](du-fails-job.md) recognised another program only by its listing of the workspace's top directory, which a search that starts lower never makes.

## Fix

Once a job has begun, every open of a placeholder that only inotify reports restarts it from its last checkpoint. Watching the lower directories was rejected, because the job lists them to save its artifacts.

A subprocess or native library that really reads a placeholder now fails the job after five attempts instead of one. While the job builds its model, such an open is still invalid input, so a search in those seconds still ends the command.

## Test

`test_other_program_may_open_the_placeholders` in `tests/user_code/test_artifacts.py`.
