# Steps that the mean loss timed out gave a false violation of F2

## Symptom

With 85% of the sensors' frames lost and `round.step_timeout_s` just above a lossless step, both checkers reported F2.
That was 3 of 24 fault-free jobs with losses from 30% to 85%.

## Cause

The availability log compares the lossless first step with the timeout, but `step_delayed` covered only the delay beyond
the mean loss. Neither explained a step that timed out after fewer losses than the mean.

## Fix

If a step ends before any of its exchanges, `step_delayed` starts when the first lossless one would have ended.
None of 33 such jobs is then reported, and a relay that ends its steps earlier still is.

## Test

`tests/verify/test_lossy_step_timeouts.py`
