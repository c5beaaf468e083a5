# No check compared a relay's wait with a bound

## Found by

The independent test of the core, and the code review.

## Symptom

`verify` passed jobs in which relays with contact and working sensors were in no version.

## Cause

It only reported the waits. The documented bound, one turn, had no formula, and did not hold for stale work.

## Fix

`verify/inclusion_bound.py` computes the bound for both `verify` and `plan`. It was written before the protocol's fixes, and failed the three starved jobs.

Wrong guesses: adding `buffer`'s versions to each attempt's time, instead of taking the longer, gave a bound beyond the starved job's end. An attempt without
any sensor writes no `training_finished` row, which gave false violations in 8 of 600 seeds. A failed attempt on a stale version was taken for an abandoned one although its
sensors were dead.

The margins (two turns, doubled transfers) are not derived from a proof. They are checked by the seeded trials. The independent checker still requires only that each relay is in some version.

## Test

`tests/verify/test_inclusion_waits.py`.
