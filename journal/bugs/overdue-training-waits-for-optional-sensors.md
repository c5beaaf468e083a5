# An overdue round's training waited for sensors that it did not need

## Found by

[Tight seeded trials](../overdue-rounds.md), and an independent test of an outage that ends while the other relays are idle.

## Symptom

After an outage of over 3W, the commit missed rule 1 or 2 by 0.2 to 7 s.

## Cause

If any restarted sensor had moved, the relay first had its version confirmed, which takes a quorum write. And a relay's first attempt on a version never preferred its fastest sensors, whose time is all that rule 1 allows.

## Fix

In an overdue round, the relay trains at once with the restarted sensors that have not moved. After 3W without a commit or a gap in coverage, its first attempt is shortened too.

## Cost

That one training has fewer sensors. A relay all of whose sensors have moved still waits for the confirmation, which P1 needs.

## Test

Seed 5070000940 in `tests/seeded/test_deadlines.py`, and `outage_ends_while_other_relays_are_idle` in `tests/protocol/test_missed_deadlines.py`.
