# A lost or unreachable successor delays the handoff

## Found by

The removal of `verify`'s allowances for late handoffs, and geometry 1000092148 with 20% failed contacts.

## Symptom

The aggregator set while it held the round (F1), although live replicas had the record. On a ring with two lost successors, the next term began 13.5 s late.

## Cause

Only a satellite with a coming pass could receive the handoff. Replacing it takes the offer's timeout, probes, a change of replicas and the blobs, and the handoff's lead covers that at most once.

## Fix

Two control round trips before the setting, an aggregator whose successor is not ready offers the term to the nearest replica that answers and has the record.
That *fallback* needs no blob, and hands off in its turn. The offer only starts an ordinary election, so no safety rule changes.
After a crash, candidates that are about to set campaign after the others.

Costs: one more term, about 20 s over no region in the directed job. 400 seeded trials used a fallback 18 times.

There is no fallback during a commit, or in a rotation with an open round. If the successor is lost after the offer has arrived, an ordinary takeover follows, which can end after the setting.

## Test

`tests/protocol/test_fallback_successor.py` and `tests/faults/test_late_handoffs.py`.
