# A step timeout that no sensor can meet was accepted

## Found by

The list of recorded bugs.

## Symptom

With `round.step_timeout_s` below every sensor's first reply, `plan` said feasible, and the job failed after six simulated hours without a step.

## Cause

Only the upper limit of a training's duration was checked.

## Fix

A new job or sweep is refused with the fastest reply's time, and `plan` gives that reason. The latency is the lowest that applies to any region. The first fix took the highest of all entries, and a review found that it refused a feasible job whose later entry overrode an earlier one.

## Test

`tests/experiment/test_short_step_timeout.py`.
