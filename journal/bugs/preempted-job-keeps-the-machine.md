# A blocked job took all its attempts before a slow one got its second

## Found by

A timeout of `test_blocked_model_factory_does_not_hold_the_other_job` on an overloaded machine, and a reading of the scheduler.

## Symptom

If a blocked job and a merely slow one were both preempted, the slow one could wait for four long timeouts of the other.

## Cause

Preempted jobs kept the sweep's order among themselves, whatever their attempts.

## Fix

They are ordered by their attempts without progress. The slow job can still wait for one long timeout, because nothing tells the two apart. No cost.

## Test

`test_preempted_jobs_take_turns` in tests/experiment/test_isolation.py.
