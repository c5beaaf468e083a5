# A read-only worker delayed its former job

## Found by

Two random schedules of Dask sweeps passed, but took 102 and 118 s where most take about 20.

## Cause

A stop waited 30 s for the rename to `retained-ID`, which a read-only disk had already refused. The deletion of former attempts repeated that wait in the thread of the job's new attempt.

## Fix

A stop returns at once if the attempt has ended in one of this worker's sessions, and a job's result no longer waits for a deletion. The two schedules then took 16 and 30 s.

## Test

`test_attempt_that_could_not_be_renamed_delays_no_stop` in `tests/cluster/test_retained_attempts.py`.
