# The default slot shortened the rounds of a large constellation

## Symptom

Under 10,000 satellites, rounds lasted 376 s instead of 480 s, and P4 was infeasible.

## Cause

Each hop costs a slot of 500 ms, and the reserve for two takeovers is a multiple of the longest route.

## Fix

The default slot follows the plan: the longest route takes at most W/24. Routes of up to 8 hops keep 500 ms, and so their digests.
Several hops within one slot would need a lookahead of less than a slot between processes, and were not tried.

The slot still counts in the reserve. A ring of 160 satellites with W = 120 s gets 100 ms, and rounds of at most 205 s.

## Test

`tests/protocol/test_default_slot.py`
