# A reservation was too short on a slowed link, or across rotations

## Found by

The independent test of the core (`slowed_relay_starves`, `rotation_ignores_reservation`).

## Symptom

A relay whose link a fault had slowed was in none of 364 versions. With `round.handoff = false` and no fault, a relay that trains for 3.3W exceeded its bound.

## Cause

A relay estimated its cycle from the planned rates, and repeated that estimate after each failure, so too few rounds waited. A rotation closed every round that held a
contribution, reserved or not, although the bound assumes that a round can last W. Under `all`, no relay reserved at all.

## Fix

Once a reserved attempt has gone stale, the relay reserves the longest rounds, until one of its attempts needs no reservation. That covers any error of the estimate:
a fault, losses or contention. If such an attempt outlasts those that the bound counts, the next two have no reservation, so a relay that no round can wait for
does not delay all of them.

Without handoff, an empty round queues all uploads while a reservation is due, so a rotation has nothing to commit. The gateways repeat them to the successor.
The queue is applied once the reserved uploads are in it, or shortly before the latest close that P4 allows. Relays then reserve under `all` too.

Rejected: measuring the rates, because a stale attempt's transfers are cut short and a small version arrives in one segment; always reserving the longest rounds, which
slows every job that has a reservation; and carrying the open round across a rotation, which is the handoff that this baseline excludes.

Cost: rounds are longer while such a reservation is due, and without handoff the other relays are acknowledged later. Jobs without a reservation do not change.

## Test

`tests/protocol/test_reservations.py`
