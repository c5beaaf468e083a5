# A plain run, a stale report and a restarted command bypassed the journal

## Found by

An independent test of joined sweeps.

## Symptom

With locks local to each machine, `run --resume` extended a live sweep's job, whose versions were then replaced. An expired command overwrote a newer report. A command that joined again trained with a file that had been edited meanwhile.

## Cause

`run` looked only at locks, the report's task wrote in place, and each restart took a new snapshot.

## Fix

A plain `run` or `sweep` enters the journal, in a generation that no joined command takes part in. `run` judges a silent command by the file server's times of two heartbeat files, so that it need not wait for a lease. The report is drafted in the command's directory, and renamed after a look at the journal. A command has one snapshot for its lifetime.

## Test

`tests/joining/test_fencing.py`.
