# A short outage lost a carrier's reply for a whole pass window

## Found by

An independent campaign of corrupt relays and outages.

## Symptom

After an outage of 30 s, two relays got a version 115 s and 134 s after rule 5's deadline, although a carrier in view had it.

## Cause

The carrier answered their queries during the outage, repeated the replies twice at once, and forgot the queries. A relay repeats a query only after W.

## Fix

While the pass lasts, the carrier then sends a status in each tick. Any reply makes the relay query again.

## Cost

One small message in each tick to a relay that has become unreachable with an open query, until its pass ends.

## Test

`test_carrier_answers_a_query_again_after_an_outage_has_lost_every_repeat`
