# Relays that prefetch starved a relay whose download was held

## Found by

The seeded trials with full budgets (2008000375).

## Symptom

Without any fault, three of 13 relays received no version in 5,700 s, which violated F2's bound.

## Cause

A gateway holds downloads back while its uplink is oversubscribed. A busy relay gets the next version as a prefetch, which is never held, and trains on it
after its outcome. Where the downlink is uncontended, all prefetches are served, so the relays that had started first kept the uplink's queue full for ever.

## Fix

The backlog that holds a download omits the uploads of relays whose last turn ended over W after the waiting relay's. Their uploads go behind its own anyway.

Possible cost, not traced: after this and the other changes to full budgets, 9% of the contributions of docs/study.md's `reference` are refused as stale,
instead of 1%. Its number of versions is unchanged, and `first_come` commits 17.0 instead of 19.5.

## Test

`tests/protocol/test_full_budgets.py::test_download_is_not_held_for_relays_that_have_overtaken_it`, and the seed in `tests/seeded/test_deadlines.py`
