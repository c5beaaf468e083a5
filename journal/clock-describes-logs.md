# The clock describes the logs

## Problem

A replay writes the logs and the disks again, but a cold start continues them, and a checkpoint copies the logs' prefixes.
Nothing showed that those were this job's, or of one time:

- another job's availability log became the continued job's evidence;
- a disk that lost the last writes of a log and of `written-lengths` caused a false violation;
- a copy of a live run could restart before its own last rows.

## Options

| Option | Result |
|---|---|
| Checksums in the watermark | It is written every 10 s, so a short job has none. |
| Checksums in each checkpoint | A cold start uses no checkpoint. |
| A row in `events.log` | It changes the history and both checkers. |
| `clock.json` (chosen) | It is already synced twice in each round, as one sector. |

It has the availability log's length and CRC-32, the sum of the written lengths, the synced length of `events.log`,
and its own CRC-32. Each write now also reads two small files. A loss of rows goes unnoticed only within the last half round, not 10 s.

## Mixed copies

One job was copied at 900 s and at 1,700 s. Each mixture took one entry, all but one, or an alphabetical prefix or suffix from the earlier copy.

| Continuation | Mixtures | Result |
|---|---|---|
| Replay | 42 | All gave the job's own final digest. |
| Cold start | 38 | 16 finished without a violation. 22 failed, and named an older file or a missing version or sum. |

Before the check, four mixtures finished with violations. Disks that are later than the clock by less than a round are still
not noticed, because a disk has no time of its own.

## A power loss before a cold start

The rows of the last 10 s are lost then, and the verdict is `partial`. An absent row in that period cannot be told from one that a bug dropped.
Only a sync of every write closes that, so it was tried, on three busy cores with 8 versions of `lab.toml`, alternating:

| | Wall time |
|---|---|
| Syncs at intervals | 9.4, 12.4, 8.6 s |
| `fdatasync` after each write | 10.4, 10.5, 10.5 s |

The median rises by 12%, within this machine's noise. But three cores hide most waits behind the training, and with all cores the
clock waits for each of these syncs. That was not measured. The case needs a power loss and a failed replay together, and loses
no version, so the syncs stay at intervals.
