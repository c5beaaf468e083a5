# Uploaded bytes included bytes that no link carried

## Found by

The independent test of a study.

## Symptom

Under outages, a sweep's axis said 23.5 MB for 6.5 MB. On lossy links it was too low.

## Cause

It added the parts that relays had queued.

## Fix

It adds the `upload` rows of the link log, like the other outputs. The job's end now reads that log once more.
For an earlier release's job, the report counts again.

## Test

`test_bytes_are_those_of_the_link_log` in `tests/experiment/test_conservation.py`.
