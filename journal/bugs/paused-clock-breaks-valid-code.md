# The paused clock broke valid policies and layers

## Found by

The independent review of the fixes.

## Symptom

A policy that limited the rate of its log slept for minutes, or saw the time go backwards. A policy or layer failed if it compared a type with `datetime`, as Pydantic and JSON encoders do.

## Cause

One policy object read the real and the paused clock in turn. The paused clock replaces the classes of `datetime`, and an exception under it ended the job.

## Fix

A policy has a twin that reads only the paused clock. After an exception that only occurs under that clock, a policy or a half of the model is repeated with the real one, so a deadline in such code
can be missed. The cost is a third call for policies that read the clock.

## Test

`tests/plugins/test_valid_clock_uses.py`.
