# A file that no subprocess had removed was renamed to `NAME.removed-ID`

## Found by

The review of [the fix for moved links](moved-mirror-link.md), with programs in a mirror that force each order of events.

## Symptom

After a command that only read it, the user's file had lost its name.

## Cause

A missing link with an unchanged inode number was taken for a removal. The link also vanishes when the session's directory is deleted, or when another job renames it after the search for moved links. A new file can also reuse the number of one that Python code has removed.

## Fix

The mirror's marker is deleted before its links, and a command's changes are applied only while it exists. Missing links are listed before the search. inotify reports a deleted inode.

## Test

`test_file_that_no_subprocess_has_removed_keeps_its_name` and `test_another_jobs_renaming_during_a_commands_exit_is_no_removal` in `tests/cluster/test_mirror_access.py`.
