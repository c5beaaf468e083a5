# A job without faults stopped committing on slow crosslinks

## Found by

The independent stress test.

## Symptom

On a ring of 8 satellites at 1 kbit/s, which is an accepted rate, nothing committed after version 267, and an acknowledged
contribution stayed unmerged.

## Cause

Counting the bytes by message type showed a congestion collapse of the election, not of the aggregator's writes, which was the first guess.
Every vote carried the whole record, 1,565 bytes by then. Votes arrived after their campaign's timeout, five candidates repeated
their requests, and each repeat got another record: 4.6 kbit/s of votes at the highest priority, for good.

Three more causes led to that takeover, and made handoffs late once the votes were small:

- A link counted as slow if its queue outlasted the planned time of its bulk packets, which omitted the control packets that overtake them.
  Healthy links were bypassed 8,569 times in 520 versions, each time with a second copy.
- The copies for the archive had the lowest priority, so versions collected in the record, and each successor had to receive them all.
  That successor then counted as slow, and its shards were copied to a new holder.
- With a short `round.duration_s`, the replies to heartbeats alone took 40% of a link.

## Fix

A pre-vote carries only the record's position and replica sets. A vote carries the record only if it is granted and the candidate has a lower one.
A queue's planned time counts every packet. A new version's copies have the priority of uploads, and the record's backlog is
[limited](slow-archive-holder.md). A tick lasts at least as long as 5,000 bytes take on a crosslink, up to W / 12.

Each step was measured on variants of that ring. The votes alone ended the stall, but left 5 late handoffs in 520 versions. A backlog limit of 8
versions, and then of W / 8, still left late handoffs with short rounds; W / 16 left none in four such jobs. Timeouts were not lengthened.

Still wasteful: a holder asks again for a version whose copy is only queued, so on saturated links each version is sent 5 or 6 more times, at the lowest priority.

## Test

tests/protocol/test_bounded_record.py
