# One version of a sweep's inputs

## Problem

Each job read the input files as it started. A relays CSV rewritten after the first job gave mixed jobs under
one label, and a restored file hid that. Paths were part of a job's identity, so a renamed study was refused.

## Options

| Option | For | Against |
|---|---|---|
| Copy the inputs at the launch | The sweep survives any edit. | A data set may be 32 GiB. A copied factory no longer finds the files beside it. Not built. |
| Hash before each job | Simple | A change between the hash and the job's read passes. |
| Hash before and after, and compare inode, size, mtime and ctime | Also sees a change that was undone. Hashes are cached by those fields, so an unchanged file costs only `stat` calls. | An edit fails the remaining jobs, until it is undone and the command repeated. |

The third is built. A continued sweep compares each job's own `inputs.json`, not `sweep.json`, which the
earlier mixed sweeps rewrote.

## Limits

The second check was the launcher's alone, and code was found only from `import` statements. See bugs/tasks-read-unchecked-inputs.md and
bugs/opened-files-not-inputs.md for what replaced that.
