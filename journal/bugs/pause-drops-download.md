# A gateway's short pause stalled a download for its whole duration

## Found by

The seeded trials 7100299 and 2008002219.

## Symptom

A pause of 4.5 or 9 s just after a commit made the version miss its pass, which violated rule 4 of P4.

## Cause

A pause empties a satellite's link queues, and no node is told. The gateway took the download as running until its booked end, and ignored the relay's repeated requests.
A relay that was uploading did not repeat its prefetch request at all.

## Fix

A download counts as dropped if the link is idle before it can have sent the bytes. The gateway checks that at each request, and once a tick during a long download. It then frees the booking and sends again.

[The link layer's report](stopped-gateway-drops-transfers-silently.md) has since replaced that check.

## Test

`tests/protocol/test_interrupted_transfers.py`, and the seeds in `tests/seeded/test_deadlines.py`
