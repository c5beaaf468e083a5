# After a new grid key, a joined job ignored its published checkpoint

Found by an independent test of joined sweeps.

## Symptom

The job got a new name, and started from time 0.

## Cause

Stored jobs were matched by their settings only in `jobs/`, where an incomplete joined job has no directory.

## Fix

Published checkpoints are matched too, so the job keeps its name.

## Test

`test_a_new_grid_key_keeps_the_name_of_a_published_checkpoint` in `tests/experiment/test_job_reuse.py`
