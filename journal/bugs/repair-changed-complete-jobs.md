# A repair by replay changed complete jobs

Found by an independent test of the fixes for [older logs](copy-with-older-logs-counted-as-complete.md) and [a damaged summary](damaged-summary-counted-as-complete.md).

## Symptom

A finished job had lost `links/`, or its `summary.json` was reformatted. A sweep with a changed setting trained it again under its former name, and exited with 0 instead of 2.
With the same settings and another build, the job got a cold start and another result. Without `nodes/`, it ended as failed.

## Cause

Those fixes counted such a job as incomplete. A sweep may replace an incomplete job, and a resume deletes the summary before it knows that the replay succeeds.

## Fix

Both conditions are removed, so those two milder bugs are open again. Only a `clock.json` that precedes the stop still causes a replay, since no pruning produces one. It now requires the build that began the job, and a sweep never replaces that job.

| Option, not built | Why not |
|---|---|
| Replay short logs only with the same build | It still recomputes a run that was pruned on purpose. |
| Replay only logs that are short but present | A copy can lack a log, and a user can truncate one. |
| Replay in another directory, and swap on equal digests | It needs a second transaction for local, cluster and joined jobs. Deleting `summary.json` already requests the replay. |

A complete job's logs and checksums are no longer read for the decision. The saving was not measured.

## Test

`tests/experiment/test_pruned_jobs.py`
