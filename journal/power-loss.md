# Surviving a power loss

## Problem

The nodes' disks and `versions/` were synced, but no log was. With the logs' tails cut, a resumed job
finished and `verify` reported 36 false violations. Reading the code showed more:

- `summary.json` was synced, but not the logs, `contacts.csv` and `metrics.csv` that it vouches for.
- A zeroed block in the middle of a log, or an empty `status.json`, was an error.
- A fault's row could be lost, so the fault would fire again and its crash would have no record.
- A recorded payload could be lost after its relay had deleted it, which stops the next commit.

## When to sync

A lab job has 313 logs. Syncing copies of them (3.9 MB, ext4, a busy machine, three trials):

| Method | Wall time | CPU time |
|---|---|---|
| `fsync` each | 160 to 392 ms | 55 to 69 ms |
| The same on 16 threads | 83 to 135 ms | 114 to 140 ms |
| Start every write with `sync_file_range`, then `fsync` each (chosen) | 60 to 405 ms | 23 to 51 ms |
| One `syncfs` | 28 to 735 ms | 2 to 15 ms |

The wall times do not separate the methods. `syncfs` is cheapest, but it waits for every other program's
writes. A coordinator forks, so it should have no threads. Any of them at each commit would cost a
tenth or more of a one-second round, so the logs are synced by wall time: every 10 s, or 50 times the last
sync's duration. Only faults, cold starts and the end of training are synced at once.

A sweep of three lab jobs on four cores, alternating, took 55.9, 50.0, 52.6 and 75.7 s before the
change and 48.4, 46.8, 65.1 and 69.1 s after it. The cost is below that machine's noise.

## How a resume knows

| Option | Result |
|---|---|
| The boot id alone | A file system can lose its cache without a reboot. The test rig's did, and even kept its mount id. |
| An unsynced marker that disappears | Writeback has no order, so its survival proves nothing. |
| Call every interruption a loss | Every resumed job would be only partly checked, although a kill loses no row. |
| A synced watermark that exists while the job runs (chosen) | Every interruption opens a period. It becomes an omission only after a reboot, or if a row is found absent. |

Two prices remain. After a mere kill, a bug that drops a row in that period reads as an omission, so the
kill campaigns fail on any such finding. And a loss without a reboot that leaves all logs consistent
goes unnamed.

The watermark's time is one round of training before the clock, because a cell can lag that far. It also
has each log's length: damage beyond it is cut off, and damage before it is still an error.

## How narrow the omission is

Skipping the period would have been simplest, and would hide real violations in it. Instead every check
runs, and only a finding that an absent row could refute is set aside. A log loses only a suffix, so a
client's surviving row also vouches for all of its earlier ones.

## Wrong guesses

- "The finding lies in the period." A contribution is stored durably and can be sent and merged long
  after the resume. What counts is when the absent row would have been written.
- "Every row before the watermark's time is synced." A test showed that idle sensors date rows in the
  past. No other log depends on those rows.
- "An omitted finding does no harm." A real loss left `worst 2826 s, limit 1044 s` in P4's figures, from
  lost adoptions. Such a gap now counts only from the end of the period.

## Results

Eleven real power losses (ext4 on a device that dropped its unsynced writes) hit three concurrent
lanes: tiny jobs with payloads and moves, the lab and fault scenarios, and 16-job sweeps. Each
directory was verified before its resume too.

| | Result |
|---|---|
| Single runs that had to resume | 6, from 1 to 6 times each. All finished, with no violation and no version lost. |
| Findings set aside in one run | 54 to over 1,600. Each would have been a false violation. |
| Sweeps | Every job with a summary verified in full. All 19 sweeps, interrupted or not, had the same digests. |

`power_loss.py` imitated 224 more losses in 40 jobs, with scheduled crashes, lossy links and coverage gaps
among them, and found no violation.
