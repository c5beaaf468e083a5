# A takeover ends after the setting

## Found by

The seeded campaign, and a sweep of pauses and outages on a ring of 12.

## Symptom

After a pause or a partition, the next term began 1 to 15 s after the setting (F1).

## Cause

- An aggregator stepped down silently, just after a write had restarted the replicas' failure timeouts. It had resumed from a pause (2019000556), or met the term of a failed campaign (19008590).
- A satellite won the takeover too late to hand off (19003817, 19009058, 19018178, 2019000556). Such candidates campaign last, but that order is lost while no campaign has a quorum.
- A quorum was connected again only 2 to 12 s before the setting, on links that lose messages (19002624, 19006652, 19008044, 19011723, 19014916).

## Fix

An aggregator that loses its quorum or is deposed sends `TermEnded`, which ends the timeout of that term's replicas. The winner of a pre-vote that is about to set sends a `Nomination` to one of its voters, once in a term. Both only start ordinary elections. A nomination costs one message's delay, or another campaign if it is lost.

With the fixes of `offers-wait-for-lost-satellites.md`, the violations in two sweeps of 542 jobs fell from 18 to 0.

The third cause is open: the pre-vote, the vote, any fetch of blobs and the first write need more time than is left. 19008044 and 19014916 now pass, which does not show a fix. A takeover is also still late if its candidate fails after the vote.

## Test

`tests/protocol/test_takeover_before_setting.py`. The open cases are in `tests/seeded/test_late_takeover.py`.
