# A worker's mirror truncated the user's files, and deleted a subprocess's

## Found by

The independent review of [the fix for a worker's writes](worker-writes-lost.md), with a sweep on three workers and with programs in a mirror.

## Symptom

- `open(path, "a" if os.path.exists(path) else "w")` truncated the rows of another worker's job, or those of an earlier command on a worker with its own disk. A read, followed by a rewrite, undid another worker's update.
- After the removal or renaming of a symbolic link, a write to its name truncated its former target. A file that replaced a link was lost. `os.remove("link/../a")` removed the wrong `a`.
- A directory that moved from an absolute to a relative path was deleted. One that moved the other way held only links, whose targets the next write overwrote.
- A subprocess's new file was deleted, and its directory could be absent.

## Cause

Writes reached the own disk, but reads still got the launcher's first reply. A mirror's copy of a symbolic link led to its target, and paths were normalized as text. Nothing observes a subprocess's writes.

## Fix

A look links the mirror's entry to an own file that is newer, if the command has written it. An older own file that the code found absent is not linked. A removal or renaming applies to the user's link, and a directory moves on the own disk first.

`scenario/mirror_recovery.py` copies every written file that is still in a mirror to the own disk: before the command returns, and before a session's, an agent's or a dead worker's directory is deleted. It never overwrites.
Moving a file after each call or job was rejected, since it cuts off a writer that still runs. The first version linked a hidden file once any machine had written that path, which could still truncate it on separate disks. It also took its own read of the log of written paths for a new input, which failed jobs.

The cost is a few `stat` calls for each look, a request for the directory of each path in a subprocess's command, and one task for each worker at the end of a command with factories.
Unless a shell command names it after `>>`, several workers' appends to a subprocess's new file end in several files, and equal ones in one. A subprocess's renaming or removal needed [another fix](moved-mirror-link.md).

## Test

`tests/cluster/test_shared_logs.py` and `tests/cluster/test_mirror_access.py`.
