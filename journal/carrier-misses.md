# The deadlines that carriers missed

## Problem

One to two percent of new seeds with carriers missed P4 or F2. Twenty such seeds, and those that a new campaign found, were traced message by message.
Two of the twenty no longer missed.

## Causes that a rule removed

| Cause | Seeds | Rule |
|---|---|---|
| A satellite that reaches a split core kept each submitted bundle until its outcome. For part of a payload that took four statuses, so a buffer of 1.2 payloads was full for a whole pass. | 3647004026, 3797004019, 3648000015, 3649000005 | A full buffer evicts a bundle a tick after its submission, if the plan keeps the core in reach that long. The relay still has the payload. |
| The reply to a failed attempt's nonce discarded the held version, although the later one was a pass away. | 3147004038 | The relay keeps that version, with its old confirmation time, until it has another. |
| A carrier restarted and lost a query. The relay repeated it only after W. | 3148000041 | A restarted carrier tells the relays in view. |
| A lost query cost a poll of backoff, rounded up to a step, and a second loss twice that. | 3297002039, 3240000113 | The first loss since a carrier's last reply is repeated at once. |
| A status arrived before its version, so a relay trained on a base at the staleness limit. | 3147002001, 3149000014 | Such a relay waits up to W/2 for the version that the status names. The second seed still misses F2, by 35 s. |

The first two rules were tried together on their five seeds, and the others were added at once. No rule has a campaign of its own.
Seeds 3648000020 and 3797004052 pass too, probably only because their timing changed.

## Causes that remain

| Cause | Seeds | What a fix needs |
|---|---|---|
| The relays finish a superseded download, and the new version no longer fits the pass. It is the most frequent. | 3647002008, 3797002003, 3797004052 | A carrier that can stop a transmission. Restarting every download could starve a slow link. |
| Moved sensors need a later version, whose download takes W/2 or more. | 3048001114, 3149000001 | A faster link |
| The relays share a downlink of 1.4 kbit/s. | 3047000039 | The same |
| A later carrier's buffer is full. | 3147002020 | Bookings along the whole route |
| An outage ends 6 s before the deadline, during a backoff. | 3399000032 | More polls of a silent link |
| The staleness limit is 1. | 3149000014, 3048000170 | Rounds that wait for a carried relay |
| Two satellites of the core's ring are lost. | 3797001006 | Other crosslinks |

## Wrong guesses

| Guess | Result |
|---|---|
| Small buffers miss because a grant books only its first buffer. | True of one seed. In four, the first buffer itself was full of bundles that the core already had. |
| Seeds 3297004006 and 3147002006 need a better route around a failed contact. | No route existed. The verdict was wrong. |
| Spire at 1,000 km misses because its plan has no quorum. | [Mostly not](bugs/passing-satellites-became-replicas.md). |

## Measurements

The same new seeds ran before and after, in `tests.seeded`. None violated P1, P2, P3, P5 or F3.

| Seeds | Count | With a miss: before, after |
|---|---|---|
| Every profile, from 3049, 3149, 3299, 3399, 3549, 3649 and 3799 million on | 300 | 3, 3 |
| The next seeds of those ranges | 350 | 6, 5 |
| Split cores with buffers of 1.2 payloads | 161 | 4, 2 |

Any change moves every later event of a trial, so a few seeds begin to miss as others stop. These counts are too small to prove a lower rate.
The evidence for each rule is its trace.
These miss and are not traced: 3299000067, 3299000081, 3399000078, 3549000088, 3649000068, 3649001176 and 3799001093.
