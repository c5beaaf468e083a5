# A full shared budget made commits and deliveries late

## Found by

The seeded trials with full budgets (2000000014, 2000000267, 2007100194, 2007100295, 2007100342), and the random geometries (40079, 1000100132).

## Symptom

Without any fault, a job missed rule 2 or 4 of P4 by a whole gap in coverage.

## Cause

P4's deadlines assume idle links, and the gateway served whole transfers strictly in the admission order.

| Cause | Example |
|---|---|
| Downloads of an earlier version, running or resumed, kept the downlink until the new one no longer fitted the pass. | 2000000267, 2007100194 |
| An empty round's uploads went in the admission order, although another one would have ended in time. | 2007100342 |
| Each transfer was booked at the budget's rate, after the one before. Links that fit the budget together started up to 32 s apart. | 40079 |
| The upload with the earlier index got the end of a pass that only the other relay's link outlasted. | 1000100132 |

## Fix

The budget books as the link serves: a transfer gets the rate that the earlier ones leave. If no download of the latest version, or no upload of the round, would be
on time, one of them preempts the others (`protocol/access/urgency.py`). On time means with slack: within W/2 of the close and with room for the relay's cycle in the pass,
or for an upload within 2W and two ticks before the pass ends. The first relay in the admission order that can be on time is chosen, so F2's order changes only where P4 needs it.

Wrong guesses:

- With the transfer that ends first, 1000100132 still missed: the plan omits the grant's own delay. Among tight transfers, the one with the most slack now wins.
- A transfer that found the link idle also got the priority, so a better one could not preempt it. It now gets none.
- A relay that could resume an earlier version was always switched to the latest. It now finishes if both are on time.

Not tried: an urgent download that outlasts its pass. It could delay an earlier version that fits, so such downloads stay in the admission order.

The cost: a grant has one more byte, and a gateway plans each waiting transfer after each booking while none is on time. A burst of 60 late requests takes 21 ms of CPU instead of 0.5 ms.

## Test

`tests/protocol/test_full_budgets.py`, and the seeds in `tests/seeded/test_deadlines.py` and `tests/faults/test_geometries.py`
