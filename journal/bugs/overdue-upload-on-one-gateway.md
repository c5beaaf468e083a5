# An overdue upload depended on one gateway (partly open)

## Found by

A directed campaign on a ring of 12 satellites: all sensors return after more than 3W, and a gateway or a relay has a fault within seconds of the first upload.

## Symptom

The commit missed rule 1 or 2 of P4, although another gateway was in view or rose soon.

## Cause

The relay uploaded to one gateway. It asked for the missing bytes a tick after the planned end, and its link was idle during that query's round trip. The deadline has no slack for either.

## Fix

A commit may be overdue 2W after the close of the upload's base, if the relay knows no later version. On uncontended links it then sends a copy to every other gateway in view,
queries a gateway as soon as that rises, and sends it the payload's last bytes during the query. It makes no copies if those of all relays would fill a crosslink for half a tick.

Of the campaign's 400 jobs, 64 missed a deadline before this fix and [that of unused grants](unused-grant-keeps-booking.md), and 50 after: 15 pass, and one more missed, until a cancelled booking brought the others forward. Misses of rule 1 fell from 20 to 15.
The effect on the seeded campaign's rate was not measured; 600 new seeds have no violation. Cost: one more upload for each gateway in view, also after a planned gap without a fault.

These remain. In the 50 jobs, 25 have a slowdown, 18 a paused satellite and 7 a relay's fault:

- The aggregator is paused, or slowed as the upload begins. The takeover is longer than the slack.
- On a contended link, the relay stays with the slow gateway that gave the grant. A copy without a grant would bypass admission, and was not tried.
- A restarted relay waits for its boot query before it submits.
- A relay does not notice that a gateway's pause or crash has dropped its upload, until its next query. The link model reports no loss then. `tests/protocol/test_dropped_upload.py` pins it: a pause of 2 s costs the pass.

## Test

tests/protocol/test_overdue_uploads.py, with expected failures for the first three.
