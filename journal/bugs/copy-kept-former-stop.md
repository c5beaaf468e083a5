# A copy with an extension's limit finished at the former one

## Found by

An independent test of upgrades and restores.

## Symptom

The copy was `finished` at 4 of 12 versions, with exit status 0. If the job ended during the backup, the copy was taken for complete, and only got a failed verdict.

## Cause

Only `rewind.json` cancelled a logged stop, and a backup can miss that short-lived file. Only `summary.json` said whether a job was complete.

## Fix

A cold start always derives the stop again from the current limits. A stop at `max_versions` with fewer versions than the limit makes an extension, so a replay gives the original's result. A summary does not count beside a clock from before its stop, if a replay can write the records again.

A copy with the final `clock.json` and `summary.json`, but other files of an earlier time, is still taken for complete, and its verdict names those files.

## Cost

A cold start in a drain rewrites `events.log`, and drops the job's earlier checkpoints, as that of an extension does.

## Test

`tests/experiment/test_mixed_records.py`.
