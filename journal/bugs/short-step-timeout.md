# A step timeout that no sensor can meet was accepted

## Found by

The list of recorded bugs.

## Symptom

With `round.step_timeout_s` below every sensor's first reply, `plan` said feasible, and the job failed after six simulated hours without a step.

## Cause

Only the upper limit of a training's duration was checked.

## Fix

A new job or sweep is refused with the fastest reply's time, and `plan` gives that reason. Latency counts only if no impairment is limited to a region, so a feasible job is never refused.

## Test

`tests/experiment/test_short_step_timeout.py`.
