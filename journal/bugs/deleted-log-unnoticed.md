# A job finished without a log that had been deleted

## Found by

The independent review of the fixes.

## Symptom

A worker lost a relay's, a sensor group's or a link's log during an extension. Its result replaced the launcher's intact logs, and the verdict had
28 to 2,160 false violations that no resume removed.

## Cause

The writer kept its descriptor, and the logs were listed afresh at each sync.

## Fix

The coordinator lists the logs at each version. It fails the job if one is absent or short at a sync, a checkpoint or the end, and the watermark then names
that log. The launcher rejects such a result and repeats the job. The cost, not measured, is two directory listings for each version.

The first attempt left out the checkpoints. Its tests passed, but on a real cluster the job continued from a checkpoint that omitted the log.
The second left a log that a worker loses between the job's end and the transfer. `final-watermark.json` now lists an ended job's logs, and both
the launcher and `history` compare the files with it. The cost, not measured, is one more read of the logs' unsynced ends.

The third left a log that vanished between the coordinator's check and the sync in a checkpoint's child process. The job failed with the child's error,
but its watermark did not name the log, so the launcher accepted the result. The test showed this once, under load. Every failed job now checks its logs.

## Test

`test_job_that_loses_a_log_is_repeated` and `test_job_that_loses_a_log_during_a_checkpoint_is_repeated` in `tests/experiment/test_lost_logs.py`.
