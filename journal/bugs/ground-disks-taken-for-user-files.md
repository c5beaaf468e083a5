# A job with stations could not resume or fork

## Found by

The first test that killed such a job.

## Symptom

The job failed with `Directory not empty: before-replay/nodes/server-4`.

## Cause

`records/ownership.py` knew only satellites' and relays' disks. A replay took the others for a user's files, and moved them out of the backup onto its new disks.

## Fix

The pattern includes stations and servers.

## Test

`test_killed_job_resumes_with_the_same_record` in `tests/experiment/test_ground_jobs.py`.
