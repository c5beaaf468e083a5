# A download that a pause dropped is repeated too late for its pass

## Found by

The seeded trial 23000998.

## Symptom

The gateway was paused for 4.5 s, and its relay got the version at the next pass, 855 s after rule 4's deadline.

## Cause

A pause empties the downlink's queue, and the gateway looked for that once a tick. The repeat began after 36 s, and the pass had 26 s of slack. A download shorter than a tick was never checked.

## Fix

The gateway checks every download, after at most half of the time in which a repeat would still fit the pass. That costs a few timers near the end of a pass, and no message.

[The link layer's report](stopped-gateway-drops-transfers-silently.md) has since replaced that check.

## Test

`tests/protocol/test_interrupted_transfers.py`, and the seed in `tests/seeded/test_deadlines.py`.
