# A lost machine and a permanently paused replica leave no quorum

## Found by

A spread job on three workers, one of which was killed just after a scheduled pause of the aggregator. One of three runs stalled; three with a later kill did not.

## Symptom

The job waits for an aggregator, and fails at `stop.max_commit_gap_s`.

## Cause

Only two of five replicas can vote. A paused satellite is not lost, so the coordinator makes no cold start.

## Fix

Open. Counting a permanent pause as a loss was not tried, since the guarantees define it as none.

## Test

`tests/cluster/test_paused_quorum.py`, as an expected failure. It schedules the two losses, and passes with a crash in place of the pause.
