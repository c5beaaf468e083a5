# No upload completed at a slowed gateway

## Found by

The independent test of the core.

## Symptom

The only gateway ran at 1% of its rates until 20 s before its last pass ended. One upload needs 13.5 s, but none completed, and the commit missed rule 2 of P4 by 31 s.

## Cause

The gateway granted about twenty uploads by their planned durations. When the rate returned, they took the budget in turn, and each one's pass ended first.

## Fix

A gateway that is known to be slow, and whose uploads outlast their bookings, holds back the waiting relay whose pass ends last. It grants that upload with priority, a poll before it would no longer fit.
The case ran with four rates and seven ends of the fault:

| Rule | Variants at 1% with an upload, of the 6 whose fault ends in time | First upload at 3% | Uploads at 6% |
|---|---|---|---|
| Before | 3 | 1,916 s | 13 to 16 |
| No further grant while one is late, except to a longer pass | 6 | 1,944.5 s | 5 to 8 |
| All grants as before, and priority for a longer pass at once | 6 | 1,947 to 2,026 s | 13 to 16 |
| Priority at the last moment, which was chosen | 6 | 1,916 s | 13 to 16 |

## Cost

One relay can lose its upload in that pass: of the 28 variants, three completed one or two uploads fewer, and eight one more. A gateway that nobody has found slow still grants as before.

## Test

`tests/protocol/test_missed_deadlines.py`, the case `uploads_share_longer_slowdown`
