# A suspended command's job wrote into another run

Found by an independent test of [the launcher's check of its output](launcher-writes-to-replaced-output.md).

## Symptom

After Ctrl-Z, a run was renamed and another took its path. That run's `metrics.csv` and `status.json` changed, while the command said that it was left unchanged.

## Cause

Ctrl-Z stops only the launcher, which was the only process that checked the path.

## Fix

The fork server compares the inode of each job's directory every 0.1 s, and kills a job whose path has another. A job can still write during that interval. Only paths relative to a descriptor, in every writer, would close it.

## Test

`test_job_ends_without_its_suspended_launcher` in `tests/experiment/test_replaced_output.py`
