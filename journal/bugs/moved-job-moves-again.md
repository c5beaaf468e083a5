# A job that had moved was moved again at once

Found by a sweep at full size.

## Symptom

A sweep made 97 moves, and one job gained 17 versions while the others gained 270.

## Cause

A restored job first recomputes the contacts of every past hour. That stall counted as the job's speed on its new worker.

## Fix

A later attempt is measured only from its first progress beyond the checkpoint. The stall itself remains: sending `contacts.partial.csv` with each checkpoint would remove it, but would transfer every job's contacts twice.

## Test

`test_estimate_lasts_until_a_new_attempt_is_measured` in `tests/cluster/test_rebalancing.py`
