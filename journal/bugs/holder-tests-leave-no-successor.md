# Link tests of archive holders left no successor

## Found by

The seeded campaign, with seed 15004618.

## Symptom

On five satellites with frame loss, a handoff was 209 s late.

## Cause

The new link test of lagging holders found all four other satellites slow, one after another, and a slow satellite is no successor for 3W. One late reply fails that test.

## Fix

A holder is not marked if fewer than a quorum of satellites would be left unmarked. Healthy holders are still marked now and then, which costs copies.
Why their replies were late was not traced.

## Test

`test_seed_has_no_violation[holder_tests_leave_no_successor]` in `tests/seeded/test_deadlines.py`, which fails without the fix.
