# A slowed uplink withheld an upload from its gateway

## Found by

The seeded trials 19000255 and 11021299.

## Symptom

An upload took 90 s to a slowed gateway, and only then 60 s on its crosslink, which missed rule 2 of P4 by 49 s. In the other trial, 3 kB that had crossed before a slowdown were sent again, which missed rule 1 by 7 s.

## Cause

A segment is what the planned rate carries in W/32, and the gateway got it only with its last byte. The second miss had been attributed to the lost frames, for which rule 1 has no allowance.

## Fix

A slowed uplink delivers the bytes that have crossed when the slowdown begins, and then every W/32 if there are 256. Each such part costs a header on the crosslinks.

Failed attempts:

- Sizing the segments by the real rate when they are queued cleared only the first trial.
- The first split let a relay's repeat queue the delivered bytes again. A directed drain then took 358 s instead of 322 s.

Of four directed drains, three end as before. One takes 1,515 s instead of 1,291 s. Its relay starts again near the first byte after a handoff, with and without this change, which was not traced.

## Test

`test_upload_reaches_a_slowed_gateway_as_it_crosses` in `tests/protocol/test_interrupted_transfers.py`, and the seeds in `tests/seeded/test_deadlines.py`.
