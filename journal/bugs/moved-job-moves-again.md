# A job that had moved was moved again at once

Found by a sweep at full size.

## Symptom

A sweep made 97 moves, and one job gained 17 versions while the others gained 270.

## Cause

A restored job first recomputes the contacts of every past hour. That stall counted as the job's speed on its new worker.

## Fix

A later attempt is measured only from its first progress beyond the checkpoint. `contacts.partial.csv` now also travels with each checkpoint, which removes the stall.

## Test

`test_stall_of_a_restored_job_is_not_its_speed` in `tests/cluster/test_rebalancing.py`
