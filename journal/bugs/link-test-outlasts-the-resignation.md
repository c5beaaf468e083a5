# A slow aggregator's link test blocked its crosslinks after it had resigned

## Found by

The seeded trial 2019000786.

## Symptom

An upload waited two minutes at a slowed gateway, behind 40 kB of a link test, and missed rule 2 of P4.

## Cause

One report of a delay started the test and caused the resignation. The resignation cancelled the queued writes, but the test was queued only at the end of that slot.

## Fix

The cancellation also removes the slot's own sends.

## Test

`test_link_test_of_a_resigning_aggregator_does_not_occupy_its_crosslinks` in `tests/protocol/test_overdue_uploads.py`, and the seed in `tests/seeded/test_deadlines.py`.
