# A slow ground link with rate steps stalled the job

## Found by

Jobs on sampled contact plans, after the fix for [crosslinks](short-adjacent-rows.md).

## Symptom

With 12 relays, uplinks of about 4 kbit/s in rows of 2, 10 and 30 s gave 4, 0 and 9 versions instead of 12, and missed P4. At 16 kbit/s and more, all 12 committed, which had suggested that resuming at each row sufficed.

## Cause

Relays and gateways took a row's end for the end of the pass, and its start for a rise. The link model dropped a ground link's queue at each row's end.

## Fix

The protocol plans with `ContactPlan.get_pass`: the start and end of the whole pass, and the mean rate until the transfer ends. The rate of the current row was rejected without a trial, because at the slow start of a pass it underestimates what fits. `Channel` continues every transfer at the rate of each row. Results change for plans with adjacent ground rows.

In seeded trials with each pass split into 3, 10 or 40 rows of different rates, 3 of 139 failed before and 1 of 171 after; the 171 include the 139. That one (2000000014, three rows, loss and a full downlink budget) had passed before: a training now ends 2.5 s after its pass, and the verdict reports the miss of P4. The logs and versions of 41 unsplit seeds, 7 of them on orbits, are unchanged.

## Test

`tests/contacts/test_sampled_rows.py` and `tests/simulation/test_channel.py`.
