# Installing a joined result without moving the user's files

## Problem

A published result replaces the records in `jobs/NAME`. Any command may do that, several at once, and one may be paused before any call and wake after a later result.
The first design renamed the job's directory into its lease's directory, moved the user's files to the result, and renamed that back. A kill in between left the only copies where the manual
allows a deletion, and a directory of mode 555 cannot be given another parent at all.

## Options

None was timed; an installation is a few dozen renames in each.

| Option | Outcome |
|---|---|
| The same steps, outside the leases' directory, with `chmod` | It still fails on a directory of another owner. |
| Hard links of the user's files in the result, and then two renames | Another user's file must be copied, and a read-only tree must then be deleted. |
| `RENAME_EXCHANGE` | NFS lacks it. |
| Replace each record in place in `jobs/NAME`, as for a worker's result | A paused command's deletion of an obsolete name can hit a later result. Readers see a mixture. |
| Move the job's directory next to the result, replace its records there, and move it back | Chosen. |

## The steps

1. The result is renamed to `jobs/NAME`. That succeeds for a new job, and nothing else is needed.
2. Otherwise it becomes `installing.NAME.LEASE.1`, and `jobs/NAME` becomes its entry `.job`. The job's own entries go to `.trash`.
3. The directory becomes `installing.NAME.LEASE.2`. The result's entries move into `.job`, which returns to `jobs/NAME`.

Each call of a phase has that phase's path in it, and the path never exists again. So a late call fails, and the former tombstone is gone. The name has all that a later command needs, so the journal may be deleted.
The user's files never change their parent.

A first draft kept one path for both phases. A paused command's first rename could then take the installed job away again, and its clearing could remove records that another had just moved in.

## Cost

After a kill during steps 2 and 3, the job is absent from `jobs/` until the next `sweep` or `run`, as before. A directory of the job's own records that the user has made read-only becomes writable.
