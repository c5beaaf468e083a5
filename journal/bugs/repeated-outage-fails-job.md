# A repeating outage failed the job at its second occurrence

## Found by

The second independent test of the core.

## Symptom

An outage with `every_s` that outlasts `stop.max_commit_gap_s` was survived only once.

## Cause

Only a fault's first occurrence restarted the timeout, so that a job under a frequent fault would end. A resume's cold start
forgot the active faults too.

## Fix

Each occurrence restarts it, up to eight between two commits, and so does a fault that is active at a resume.

## Test

The last three tests of `tests/simulation/test_fault_durations.py`.
