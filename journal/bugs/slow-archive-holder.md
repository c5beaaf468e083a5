# A slow archive holder kept every later version in the record

## Found by

The independent test of the core.

## Symptom

One holder ran at 0.64 kbit/s. The record grew to 97 versions, each successor had to receive them all, and handoffs were up to 513 s late.

## Cause

Only a silent holder was replaced, and nothing limited the versions that wait in the record for their holders.

## Fix

A holder that answers but lacks an overdue version gets the aggregator's link test. If it replies over two round trips after the replicas' quorum,
it counts as slow: it is replaced, and bulk is routed around it. Its lag alone is no evidence, because on busy links healthy holders differ by several
versions, and each replacement copies a whole shard.

The record holds as many unarchived versions as cross a crosslink in W / 16, from 2 to 8. At that limit a round stays open until the archive has caught up, but at most W,
so that P4 holds. The record can therefore still gain one version in each W in which no satellite can store a third copy.

Cost: where commits outrun the archive, rounds last longer than `round.duration_s` or the buffer asks for.

## Test

`test_slow_holder_is_replaced` and `test_commits_slow_down_while_the_archive_gets_no_version` in tests/protocol/test_bounded_record.py
