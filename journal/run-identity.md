# A run's identity

## Problem

Workspaces, outboxes and retained attempts lie outside the run directory, and named their run by its path. Independent tests showed
two launchers, and a deleted run and its successor, taking and deleting each other's files. A moved run could collect nothing.

## Options

| Option | Result |
|---|---|
| The path and the launcher's host name | It separates two machines, but not a run from its successor, and a requeued launcher has another host. |
| A random id in `run.json` | That file is written by the worker, after the id is needed. A copy would share it, and it would enter the verdict's digest. |
| A random id with the path at which it was made | A move looks like a copy. If a move is assumed whenever the former path is empty, a copy and its renamed original share an id. |
| A random id with the inodes of its file and its directory (chosen) | A rename keeps both. `cp -a` changes both, and `cp -al` the directory's. |
| Also the device's number | It changes with a reboot or an NFS client. |

The file is created when a job first gets a workspace or a worker, so a plain local run has none.

## Costs

- `mv` to another file system is a copy and a deletion, and gets a new id. So does a file system that renumbers its inodes at each mount. The job then continues from the launcher's last checkpoint, and the worker keeps the rest.
- A run that was deleted no longer gets its result back from a worker. That adoption by path was the bug.
- A killed job's workspace with unsaved artifacts stays in `TMPDIR` if its run is not at its path, because a moved run collects it later.
- A published checkpoint of a joined sweep needs no id: it lies inside the sweep's directory, and is matched by its settings.
