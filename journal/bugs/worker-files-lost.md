# Files that a subprocess wrote on a worker were lost

## Symptom

A layer archived its files with `cpio` and removed them, or copied a sent file with `cp -p`. None of 92 reached the user, and the sweep exited with 0.

## Cause

In the mirror a written file was a symbolic link, which `cpio` stored instead of the content. A copy with a sent file's timestamp counted as a sent file.

## Fix

A [workspace](../snapshot.md) has regular files. Every new path, and every file whose content differs, is an artifact.

## Test

`test_new_and_changed_files_are_artifacts` in `tests/user_code/test_artifacts.py`, and `test_files_reach_workers_and_return` in `tests/cluster/test_snapshots.py`.
