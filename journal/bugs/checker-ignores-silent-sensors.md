# The independent checker expected commits from relays without a usable sensor

## Found by

Read from the code, after the independent test of a study found the same in `verify`.

## Symptom

On a constructed record, an interval was eligible although the only relay had one depleted and one crashed sensor.

## Cause

Its cycle knew depletions, but no fault of a sensor.

## Fix

The cycle waits while each of a relay's sensors is depleted or silent, and for one round trip after. Sensors that the relay never invited count as usable.

## Test

`tests/checker/test_verdict_limits.py`
