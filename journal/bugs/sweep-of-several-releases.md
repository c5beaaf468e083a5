# A sweep that two earlier releases had run was refused

Found by an independent test of upgrades.

## Symptom

Format 1 began a sweep, and format 4 added a seed. The next release refused that complete job, and would have restarted an incomplete one from version 0.

## Cause

`load_jobs` gave every job the defaults of the release that began the sweep. Format 4 had given the added job some of its own.

## Fix

A requested job takes the kept defaults of the stored job that it then equals, under any name. Only a new job takes the sweep's.

## Test

`test_each_job_of_a_sweep_keeps_the_defaults_of_its_own_release` in `tests/experiment/test_kept_inputs.py`
