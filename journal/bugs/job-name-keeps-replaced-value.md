# A job's name stated a value that it no longer had

Found by an independent test of repeated sweeps.

## Symptom

After a grid's value 1000 was replaced by 25, `transmit_nj_per_bit-1000` held the results for 25. A raised limit in a grid had the same effect.

## Cause

A stored job is reused under its directory's name, also if a value that needs no new training has changed.

## Fix

After all checks have passed, the sweep renames such a job, and starts again with the new names.
An output that `--join` has used keeps the former name. Its journal and published checkpoints know each job by name, and a rename there would need an entry that every command applies.

## Test

`test_reused_job_is_renamed_if_its_swept_value_is_replaced` in `tests/experiment/test_job_reuse.py`. The test after it shows the joined case, which is open.
