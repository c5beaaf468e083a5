# A joined extension deleted its result's versions

## Found by

An independent test of joined sweeps.

## Symptom

A job's `versions/` was a link to a disk that the installing machine had not mounted. The extension exited with 0 and no violation, but its versions were gone. The same held for `audit/` and `artifacts/`, and for a user's file with such a name.

## Cause

A broken link is no directory, so it counted as the user's file. The result's directory was not moved over it, and was then deleted with the rest of the installation.

## Fix

Such an entry is renamed, with its inode number as a suffix. Every installer chooses that name, so one that was paused cannot rename the new directory: the name is then taken by a file.

## Test

`test_no_entry_displaces_a_directory_of_the_result` in `tests/joining/test_results.py`.
