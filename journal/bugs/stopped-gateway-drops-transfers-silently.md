# A gateway's pause or crash dropped an upload or a short download silently

## Found by

The seeded trials 19019534 and 19003802, and a directed job.

## Symptom

After a pause of 9 s, two relays repeated their uploads 306 s later, and missed the pass and rule 2 of P4. A download of 9.5 s was not repeated in the 11.5 s that a pause left of its pass, which missed rule 4.

## Cause

The link model reported the transfers that an outage cuts, but not those of a satellite that stops. A relay asked only when its upload should have ended.
A gateway polled for an idle downlink, but only until the download should have ended, so a longer pause hid the loss.

## Fix

A relay's link layer notices that the acknowledgements have ended, after its usual timeout. The relay then asks for the missing bytes. A satellite gets its undelivered messages to relays when it resumes, and continues each download at the interrupted segment. That replaces the gateway's polling.

The relay's side knows only the planned rate. It reports nothing if a slowdown or a full budget has prolonged the upload beyond that time, and the relay's own timeout then applies.

Periodic queries during an upload were rejected without a measurement: they would take link time from uploads that have no slack.

## Test

`tests/protocol/test_interrupted_transfers.py`, which replaces three tests of the polling, `tests/protocol/test_dropped_upload.py`, and the seeds in `tests/seeded/test_deadlines.py`.
