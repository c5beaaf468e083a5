# Rows that a disk lost without a reboot were violations

## Found by

The test of the cluster under faults (journal/cluster-faults.md).

## Symptom

After unsynced writes were dropped while the kernel kept running, a cold start gave 119 violations for absent rows.

## Cause

Only a new boot id showed that written rows could be absent.

## Fix

A kill leaves at most an incomplete last frame. So a zeroed or otherwise damaged frame beyond the watermark now counts like a reboot.

A log that is merely shorter looks exactly as after a kill. Excusing it would excuse every absent row after every kill. The independent checker still needs complete logs.

No checker can tell the two apart from the run directory. A disk that drops a relay's last frames, and a faulty relay that never wrote them before the kill, leave the same bytes in every file.
So the evidence must be outside it. After each append, the writer of a history log sets the size of a sparse file in `/dev/shm` to the log's length.
A resume that finds a shorter log treats the interruption as a reboot. That record lasts exactly as long as the boot id that it supplements, and uses no pages.

It costs an `lseek` and a `truncate` for each append: 5.6 to 6.3 µs of CPU instead of 1.4 to 1.7 µs for 100 bytes, in three alternating runs.

At first a resume found the record by the run's path, so the false violations remained after a move and in a new container. The watermark now has the record's id, so a moved
or copied run finds it. A record that is gone counts like a reboot. That was rejected while it would have excused dropped rows in every copy. It still has a cost: after a cold start
in a new container, or in a copy whose original has resumed, the verdict is partial even if no row was lost.

The record must outlive a kill. A resume deletes it, also after a move, and any job deletes one that is over a day old and whose run is absent.

These designs were rejected:

| Design | Why not |
|---|---|
| Call every such finding unconfirmed | A period can be most of a short job, so it would also hide P4's misses after a plain kill. |
| Treat a log that ends at a frame as shortened | That is how a kill usually leaves it, while a disk cuts at a page. |
| Sync the logs, or their lengths, before each version | It does not cover the rows after the last version, on which the nodes' synced disks depend. |

The record in memory was at first rejected too, on the wrong assumption that every machine writes logs. Only the job's root does.

## Test

`tests/verify/test_false_violations.py`, and `tests/verify/test_shortened_logs.py` on real jobs.
