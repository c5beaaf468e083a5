# A slow factory could never be resumed, or run on a cluster

## Found by

The independent tests of stress and of the cluster.

## Symptom

A sweep whose factory took longer than `runtime.hang_timeout_s` failed at every resume. On a cluster, its job was killed five times.

## Cause

The check before a resume was preempted and never repeated. A worker's result lost its `is_preempted`.

## Fix

That check gets the long timeout at once, since no job waits behind it, and the flag reaches the scheduler.

## Test

`test_sweep_with_a_slow_factory_is_extended` in `tests/cli/test_slow_jobs.py`, and `test_job_with_a_slow_factory_gets_the_long_timeout` in `tests/cluster/test_recovery.py`.
