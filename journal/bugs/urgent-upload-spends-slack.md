# An overdue round's first upload waited for grants, queries and other uploads

## Found by

Directed tests, and [tight seeded trials](../overdue-rounds.md).

## Symptom

The commit missed rule 1 or 2, usually by 1 to 5 s, and by 96 s if the one gateway that the relay had asked for a grant was slowed.

## Cause

On a contended link the relay asked one gateway. After a restart it sent nothing before its boot query's reply. It repeated prefetch requests on a slow uplink. And an upload crossed each slow crosslink in one or two parts.

## Fix

Such an upload is *urgent*. Its request goes to every gateway, its last bytes go with a boot query, no long prefetch request is repeated ahead of it, and it goes in up to eight parts. Those parts then interleaved with another relay's and caused a new miss, so the most advanced upload of a gateway now overtakes the others.

## Cost

Up to seven more headers, within half a slot of the link. A second gateway's unused grant keeps its booking for about 3 s.

## Test

`test_overdue_commit_is_on_time_despite_a_fault` in `tests/protocol/test_overdue_uploads.py`, and the seeds 5070000149, 5070000310, 5070000684 and 5070000765 in `tests/seeded/test_deadlines.py`.
