# Copies of private files were readable by all users

Found by an independent test of file modes.

## Symptom

A private data set appeared with mode 644 in the command's cache. So did inputs from a private directory in `snapshot/`, and private artifacts. Reading the code showed the same for a model's two probe clips.

## Cause

Most copies took the umask's mode. The snapshot kept a file's own mode, but ignored its directories and its group, and restricted the copy only after writing it.

## Fix

`records/permissions.py` derives who can read a source through its directories, and creates each copy with that access. If one group has it, the copy gets that group. Making every copy private was rejected, because a group could then no longer load its members' runs. Cached data is in private directories. The manifest marks private files and directories, so that a worker's workspace has them too.

The probe clips needed [another fix](probe-clips-readable.md).

## Test

`tests/user_code/test_private_files.py`, and `test_files_from_a_worker_are_as_private_as_their_sources` in `tests/cluster/test_snapshots.py`
