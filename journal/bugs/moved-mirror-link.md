# A subprocess renamed only a mirror's link, and the next write overwrote the user's file

## Found by

The review of [the mirror's earlier fix](mirror-overwrites.md). A comparison of 19 ways to write files, in a local sweep and on three workers, and programs in a mirror found the rest.

## Symptom

After `mv a b`, the next write to `a` destroyed the content of `b`. `tarfile`, `shutil.copytree` with `symlinks`, `os.link` and `cp -a` kept only a link, so removing the original lost the data. A relative symbolic link was not recovered, and two workers' equal `>>` appends became one.

## Cause

A written file is a symbolic link in the mirror, and those operations act on the link.

## Fix

A link to an own file has a recognizable target, so one that is found under another path is evidence of a move. `scenario/mirror_moves.py` then renames the own file, or copies it if the original link remains. That happens when the subprocess exits, at the next use of either name, and at recovery.

Nothing is deleted: a vanished link may have moved to another file system, or be all that an archive holds. The file of a link that the command named, and a file that a move replaces, become `NAME.removed-ID`. Treating every missing link as a removal was rejected, since a cleaner of temporary files would then rename inputs.

The first version applied every moved link of the mirror, also while another job's subprocess was rotating them. That misnamed the files of 6 of 40 rotations, and a lock did not help. With only the links that are connected to the path in use, none of 40 was misnamed.

It costs the removed files' disk space, and a scan of the mirror after a removal or an unexplained move. `tar`, `gzip` and `sed -i` needed [another fix](archived-mirror-link.md). Still open: `cp -p` of a sent file by a wildcard is not recovered, and a removal or a move out of the mirror that no command names is not applied.

## Test

`tests/cluster/test_mirror_access.py`, where `test_subprocess_acts_on_the_own_file` is an expected failure, and `tests/cluster/test_shared_logs.py`.
