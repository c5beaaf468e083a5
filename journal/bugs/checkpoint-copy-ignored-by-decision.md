# The decision ignored the versions in a checkpoint's copy

## Found by

The independent test of the cluster. The second independent test of the operator's tools reproduced the deletion.

## Symptom

A limit below an interrupted cluster job's progress was accepted, and energy and bytes were 3.5 times too high. A changed job's copy was deleted instead of
moved to `superseded/`.

## Cause

Both looked only at `versions/`.

## Fix

The launcher reads the version count from the copy's manifest, and a copy counts as trained work. The job is then inspected too, which at first
refused it for having no disks.

## Test

`test_limit_cannot_fall_below_the_versions_of_a_copy` in `tests/experiment/test_received_records.py`, and `test_changed_job_moves_its_records_or_their_copy_to_superseded` in `tests/experiment/test_deletion.py`.
