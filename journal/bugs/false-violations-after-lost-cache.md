# Rows that a disk lost without a reboot were violations

## Found by

The test of the cluster under faults (journal/cluster-faults.md).

## Symptom

After unsynced writes were dropped while the kernel kept running, a cold start gave 119 violations for absent rows.

## Cause

Only a new boot id showed that written rows could be absent.

## Fix

A kill leaves at most an incomplete last frame. So a zeroed or otherwise damaged frame beyond the watermark now counts like a reboot.

A log that is merely shorter looks exactly as after a kill, and stays a violation. Excusing it would excuse every absent row after every kill. The independent checker still needs complete logs.

No checker can tell the two apart from the run directory. A disk that drops a relay's last frames, and a faulty relay that never wrote them before the kill, leave the same bytes in every file.
These designs were considered, and none was built:

| Design | Why not |
|---|---|
| Call every such finding unconfirmed | A period can be most of a short job, so it would also hide P4's misses after a plain kill. |
| Treat a log that ends at a frame as shortened | That is how a kill usually leaves it, while a disk cuts at a page. |
| Sync the logs, or their lengths, before each version | It does not cover the rows after the last version, on which the nodes' synced disks depend. |
| Keep each log's length in shared memory | It is sound, but every writer on every machine would need a file that outlives the job. |

## Test

`tests/verify/test_false_violations.py`, with an expected failure for the shorter log.
