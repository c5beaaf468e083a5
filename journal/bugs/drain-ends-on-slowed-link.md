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

Relays also repeat their requests and parts at periods that suit the planned rate. On such a link, those repeats alone filled the queue, ahead of the upload.

## Fix

The drain counts a slowed contact in proportion to its rate. Where a segment outlasts every pass the upload never ends, so a slowed link
that delivers no part within 48 h counts as closed. A slowed ground link queues no copy of what is in its queue, and a repeated request
yields to the relay's upload.

Cost: such a job's drain can last 48 simulated hours longer.

A link that a fault closes for good still leaves a sent contribution without a reply, in any protocol. It is recorded as lost with `job_ended`, and `verify` reports P5.

## Test

`tests/simulation/test_drain_on_slowed_links.py` and `test_repeated_messages.py`.
