# A second user could not continue a joined job

Found by an independent test of joined sweeps with two users.

## Symptom

The command exited with 1: it could not read `probe-clips.safetensors`, or write a verdict in a directory of a user with `umask 022`.

## Cause

Synthetic clips took the access of the command's private local directory. A fetch copied the clips even if they were private by design. Directories got only what the umask allowed.

## Fix

Synthetic clips get the mode of `run.json`. A fetch omits clips that it cannot read, since each attempt writes them again. A joined command lets the group write a new directory or lock file if the group may read it and write its parent. Changing the umask was rejected, because that would reach the user's code and caches.

## Cost

Two more `stat` calls and an ACL query for each directory.

## Test

The tests of joined jobs in `tests/user_code/test_private_files.py`
