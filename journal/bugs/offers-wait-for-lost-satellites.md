# Offers wait for satellites that are lost

## Found by

The seeded campaign (19005294 and 19015279), and a sweep of crash times on a ring of 12.

## Symptom

After two crashes shortly before the setting, the next term began 15 to 68 s late (F1).

## Cause

An offer waited four round trips even when its receiver was suspected. The replacement could become suspected in the call that chose it, and still got an offer. A fallback replaced an offer only after three round trips, which was after the setting for a late offer or a first fallback.

## Fix

An offer to a suspect expires after one round trip, and a suspected replacement is replaced at once. In the pass's last round trip, a fallback replaces any offer that is a round trip old. The cost is that a successor which is only late can campaign together with its replacement.

Parallel offers were rejected without a trial: a receiver that is cut off raises its term without a pre-vote, and deposes the winner later.

## Test

`tests/protocol/test_fallback_successor.py`.
