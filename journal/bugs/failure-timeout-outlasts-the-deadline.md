# The failure timeout outlasted an overdue commit or a handoff

## Found by

A directed test that pauses the aggregator, and the seeded trial 19009637.

## Symptom

A commit missed rule 1 by 15 s, because a pause has no allowance. In the trial, a takeover took 103 s and missed F1.

## Cause

Every message restarted the replicas' timeout of 2.5 ticks, also in an overdue round, and also the heartbeat of a candidate that was fetching its blobs.

## Fix

A heartbeat can name when the next one is due, and the timeout then ends 1.5 control round trips after that. A candidate always names it. The aggregator of an empty overdue round sends one at each poll while a contribution is expected.

## Cost

Four heartbeats a tick instead of one in such a round, with their replies.

## Test

`aggregator_is_paused` in `tests/protocol/test_overdue_uploads.py`, and seed 19009637 in `tests/seeded/test_deadlines.py`.
