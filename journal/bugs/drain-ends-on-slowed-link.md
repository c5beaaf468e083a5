# The drain ends during an upload on a link that a fault has slowed

## Found by

The independent review of the fixes.

## Symptom

A `link_outage` without an end slowed a region's 2 kbit/s links to 0.1% or less. The job ended while those relays were uploading,
their contributions were recorded as lost with `job_ended`, and `verify` reported P5. The same job passes without the fault.
No acknowledged contribution is lost.

## Cause

The drain allows a relay enough contact for two uploads at the planned rate, and ignores the fault's `rate_factor`. The allowance
begins again when the aggregator receives a part, but the link's segments are sized for the planned rate too, so none may arrive in time.

## Fix

Open, and not attempted. Counting contact at the slowed rate needs a further limit: where a segment outlasts every pass, the upload
may never end, and a small `rate_factor` would prolong the drain without bound.

## Test

`tests/simulation/test_drain_on_slowed_links.py`, an expected failure.
