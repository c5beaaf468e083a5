# `verify` passed a run with deleted or truncated logs

## Found by

The independent review of the code.

## Symptom

A finished run passed without `history/reader.log`, with a cut link log, or with an `events.log` cut before the end of training. One unplanned fault also disabled the comparison of adopted and merged bytes with the links for the whole job.

## Cause

Each check judged the rows that it found. Nothing said which rows had to exist.

## Fix

Each saved version needs the reader's row, unless a cold start follows it or it is an unfinished job's last. A finished job needs its end of training.
`summary.json` has `transmission_count`, and fewer rows violate F2. Bytes are compared for every transfer that is over W from an unplanned fault, a cold start or an unsynced period.

A file of the logs' sizes was rejected: it could disagree with the summary after a continuation that is rolled back. Comparing only with other rows cannot find lost control messages.
So a cut link log still passes in a job that ended before format 4, if it held nothing that another check needs.

The count reads the link logs once more at a job's end: 0.25 to 0.27 CPU seconds for 355,916 transmissions, in three runs.

## Test

`tests/verify/test_missing_evidence.py`
