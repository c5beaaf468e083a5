# `du` or a backup of `TMPDIR` failed a job

Found by a review of the workspaces' limits.

## Symptom

The job reported that its code had read an omitted file.

## Cause

An inotify event does not say which process has opened a placeholder.

## Fix

Such a program first lists the directory above the workspace's root, which no job does. For 60 s after that, an open of a placeholder restarts the job from its last checkpoint, in a new workspace. Ignoring such opens [hid the job's own reads](du-hides-placeholder-read.md). A backup still makes every file that it reads an input.

The first attempt took orbitsplit's own search for installed packages, which lists every parent of a module, for such a program. Symbolic links as placeholders, which these programs do not follow, would each need an open descriptor as their target.

## Test

`test_other_program_may_open_the_placeholders` in `tests/user_code/test_artifacts.py`
