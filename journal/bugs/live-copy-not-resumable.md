# A copy of a live run could not be resumed

## Found by

The independent review of the fixes.

## Symptom

A backup that copied the logs over 10 s before `watermark.json` had every version, but `--resume` exited with 2. The last release resumed it.

## Cause

The fix in damaged-synced-frame.md made a log that ends before its watermark an error for every reader, also for a resume, whose replay writes those rows again.

## Fix

A continuation lowers the watermark to the logs' whole frames, once it has accepted the request. It also sets the synced time to 0 and forgets the boot,
so after a cold start the verdict lists the absent rows as not checked. `history` and `verify` still report the short log before a resume.

## Test

`tests/experiment/test_lost_logs.py`.
