# A log that lost rows together with their recorded length caused a false violation

Found by reading the manual's limits.

## Symptom

A disk dropped the last writes of a relay's log and of `written-lengths`, without a reboot, and after the last write of `clock.json`. After a cold start, the verdict had a violation for the absent rows.

## Cause

The resume took a record with the right nonce for current, and asked only whether a log was shorter.

## Fix

A length is written just after its frame, so a kill leaves it at most one frame behind. If any client's log is further ahead, the disk has lost writes, and the period counts as after a reboot.
A row that a relay never wrote is still a violation.

A job of 6 relays was killed at two times. `written-lengths` was then set back to each earlier frame's time since the clock's write, with some logs:

| Logs that are set back too | Losses | Detected before | Detected now |
|---|---|---|---|
| One | 168 | 0 | 135 |
| All | 20 | 0 | 0 |

A resume reads one frame more of each client's log. The running job does nothing more.

## What remains

If no log is two frames ahead, the logs are those of an earlier kill, and only the nodes' disks are later. That is exactly the record of a bug that drops the last rows.

| Option | Result |
|---|---|
| Sync each write | [Tried](../clock-describes-logs.md#a-power-loss-before-a-cold-start): 12% slower on three cores. Only this would also expose a row that a bug drops just before a power loss. |
| Excuse every absent row of the last half round | It would hide those bugs after every kill. |
| The lengths' sum in each disk's root | Not built. It changes every commit's format, and a spread job's disks are on other machines than the record. |

## Test

`test_recent_rows_that_a_disk_drops_with_their_length_are_no_violation` and the two tests after it, in `tests/experiment/test_mixed_records.py`. The last is an expected failure.
