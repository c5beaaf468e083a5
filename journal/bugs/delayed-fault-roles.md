# A delayed fault hit a former aggregator

## Found by

The independent test of a study.

## Symptom

With `at_s = 1000` and `delay_s = 600`, the victim was the aggregator of 1,000 s. A delay also began only once some satellite had the role.

## Cause

Targets were resolved when the fault was scheduled.

## Fix

A timed fault's roles are resolved when it is due, from the same seeded draws, so the victims are unchanged where the roles are. A triggered fault keeps
the roles of its event, and the manual now says so: "the aggregator that acknowledged, and 30 s later its successor" has no other expression.

## Test

`tests/simulation/test_fault_victims.py`.
