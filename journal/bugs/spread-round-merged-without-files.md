# A spread job merged a round whose files were lost

Found by a review of the returned files.

## Symptom

A machine was destroyed just after its relay's upload. The round was merged, but the run lacked its input and its artifact.

## Cause

The root collected a machine's files once a second and before each version.

## Fix

With the user's code, it also collects them in each slot in which a relay begins an upload. If that relay's machine is lost first, the job returns to its last checkpoint. The messages of a slot that a host has not reported are never delivered.
That costs two calls to each machine for such a slot: 2.0 of 11.5 s for 31 of them, in one run of a tiny job on an overloaded machine.

## Test

`test_files_of_a_spread_job_outlast_a_machine` in `tests/cluster/test_returned_files.py`
