# A returning gateway got the version later than it could

## Found by

The seeded trials 19007830 and 19010079, and [tight seeded trials](../overdue-rounds.md).

## Symptom

A download began 2 to 4 s after its gateway's return, missed the end of the pass, and so missed rule 2 or 4.

## Cause

The gateway searched for the aggregator and only then asked. The aggregator took a copy that it had sent during the pause for a sign of a slow route, and ordered the next from a replica. And each part from a slow crosslink cost a header on the downlink.

## Fix

A gateway that knows no aggregator sends its query with the search, and its neighbors forward it. A first copy is forgotten after W/2. A downlink that has enough bytes queued waits for the rest of the version.

## Cost

Three queries for each such search. The [remaining seconds](../overdue-rounds.md#what-remains) still cause misses.

## Test

`test_gateway_that_returns_late_after_a_takeover_delivers_a_version`, and the seeds 19010079 and 5070000067, in `tests/seeded/test_deadlines.py`.
