# One slow sensor delayed a commit beyond 3W

## Symptom

With one sensor a relay that needs 400 s for a step, a commit took 809 s, where 3W is 360 s.

## Cause

A step's timeout followed its slowest sensor's planned time, without a limit.

## Fix

A training's planned time is limited to 1.5W, which ends before the round is overdue if the download took W/2. A slow sensor takes the steps that fit, and `plan` and the summary name it.

Rejected without building: a default step timeout gives such a sensor no step and says nothing. Relays that take turns to wait for their slow sensors would include it, but miss P4 whenever only the waiting relay can contribute.
A sensor whose one step exceeds the limit therefore takes none while a faster one is available.

## Test

`tests/protocol/test_stragglers.py`
