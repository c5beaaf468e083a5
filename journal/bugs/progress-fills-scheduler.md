# Progress events filled the Dask scheduler

Found by a sweep at full size.

## Symptom

The scheduler had received 68 GB after 3,120 s, and kept 4.9 GB.

## Cause

Each job sent all of `metrics.csv` every 2 s, and Dask retains a topic's last 1,000 events.

## Fix

An event has only the new rows. After a rewrite of the file, or a reconnection of the launcher, it has the whole file once.

## Test

`test_each_row_of_the_metrics_is_sent_once` in `tests/cluster/test_remote_progress.py`
