# After `du`, a job trained on an empty placeholder

Found by an independent test of [the fix for `du`](du-fails-job.md). No release had it.

## Symptom

A strategy's subprocess read an omitted file a few seconds after `du` had run in `TMPDIR`. It got an empty file, and the job finished with another model and exit 0.

## Cause

An inotify event has no process id, so for 60 s after a listing every open of a placeholder was taken for the other program's.

## Fix

Such an open ends the attempt, and the job continues from its last checkpoint in a new workspace. If the job's code was the reader, that attempt fails and names the file. The renewal of watches is gone.

Counting one open for each listing was rejected: `du` opens no file, so the allowance would remain for the job.

The cost is up to `runtime.checkpoint_interval_s` of work for each traversal, and a failure after five of them without progress. `evaluate` and `load_model` raise the error, as in format 5.

## Test

`test_other_program_hides_no_read_of_a_placeholder` in `tests/user_code/test_artifacts.py`
