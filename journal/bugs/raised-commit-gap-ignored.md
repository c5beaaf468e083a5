# A raised commit gap did not extend a drain that had timed out

## Found by

The independent test of the operator's tools.

## Symptom

After `--resume` with a higher `stop.max_commit_gap_s`, the job only got the new `scenario.toml`. Its end and history
differed from those of a job with that limit from the start.

## Cause

Only the limit that had stopped training extended a job, but this limit also ends the drain. The first case, a slow
upload, no longer times out since the drain counts upload time; a relay whose link never returns still did.

## Fix

A complete job whose drain lasted at least the former limit is extended, so that it repeats its drain. Cost: one replay.

## Test

tests/experiment/test_continuation_limits.py
