# Infeasible points of a sweep

## Problem

A sweep over station counts or staleness limits crosses the limits of its design on purpose. One such point refused the whole sweep with exit status 2, and beyond 64 jobs it could do so after the others had started.

## Options

| Question | Options | Choice |
|---|---|---|
| Which errors are rows | All that need the world; a class of their own | `InfeasibleError`. A missing column or class is found there too, and is a typo that should stop the sweep at once. |
| An invalid job that only a late check finds | Stop; a row | A row. The first checks cover each swept value, so what is left is a combination, and hours of other jobs should not wait for it. |
| Its status | A new one, with exit status 0; `failed` | `failed`, with a reason that begins with `infeasible:`. Status 0 means "finished as asked", and scripts that filter by `status` keep working. |
| How it ends | Start it and let it fail; end it in the scheduler | The latter. A job of unknown size runs alone, so it would have drained the machine first. It writes its summary under the job's lock or lease, because the report reads that. |

A sweep in which nothing is feasible still exits with 2, and leaves no directory.
