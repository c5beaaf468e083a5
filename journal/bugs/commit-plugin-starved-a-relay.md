# A commit plug-in starved a slow relay, and the verdict passed

## Symptom

With a `round.commit_factory` that closes a round at each contribution, a relay with slow sensors was in no version during 20 pass windows. F2 was `kept`.

## Cause

The relay reserved a round after two stale attempts, but only the built-in rules read the reservations. Both checkers had been told to skip F2's bound
under a plug-in, although the promise has no such exception. With carriers no rule has reservations, so there the exception had no reason at all.

## Fix

A plug-in's close waits for a due reservation, until one tick before the scheduled close, as a slot under `buffer` does. Both checkers apply the bound.
Reporting the starvation without preventing it was the alternative; it would have made a user's valid rule fail its job's verdict.

## Tests

`tests/protocol/test_reservations.py` requires the slow relay's inclusions, and `tests/verify/test_carriers.py` the violation with carriers.
