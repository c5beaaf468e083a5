# An archive held only a mirror's link, and the file's removal lost the data

## Found by

The review of [the fix for moved links](moved-mirror-link.md), and a sweep on a cluster.

## Symptom

On a worker, `tar` stored a link and `gzip` refused it. The following `os.remove` deleted the only copy. `sed -i` left its result under a `recovered` name.

## Cause

These programs do not follow symbolic links.

## Fix

A mirror sets `TAR_OPTIONS=--dereference`, and puts wrappers of `sed` and four compressors on `PATH`, which also covers scripts. For any other program, inotify shows whether a file that the command names was opened. If not, its next removal, replacement or truncation by the user's Python code first keeps a copy as `NAME.removed-ID`.

Three designs were rejected without a trial. A hard link needs one file system. A temporary copy instead of the link loses a concurrent job's writes. Keeping every file that a command has named would fill the disk with a converter's temporary files.

It costs an inotify instance for each running command that names a link, and a needless copy after a command such as `ls` or `du`. `tar` also follows the user's own links, and a compressor that gets a link overwrites its output. Still open: other archivers store the link. No copy is kept if the command does not name the file or its directory, if another process opens the file meanwhile, or if a subprocess overwrites it.

## Test

`test_common_program_follows_the_link` and `test_content_that_an_archiver_has_not_read_is_kept` in `tests/cluster/test_mirror_access.py`, and `tests/cluster/test_shared_logs.py`.
