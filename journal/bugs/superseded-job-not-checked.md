# A result's copy of the superseded job was not checked

## Found by

A review of the checks of received records. No run showed it.

## Symptom

A joined command that starts a stored job again moves its local copy to `superseded/N`. Its result then replaces the stored records, so that copy becomes the only one.
A version or log that was damaged or deleted in it meanwhile was accepted.

## Cause

The check of a result looked only at the new job's files.

## Fix

The first new `superseded/N` is judged like a result, against the stored job. A defect that the stored job has too is no loss. A `superseded/N` that is deleted whole is still not noticed, unless the job has payloads.

## Test

`test_result_must_have_the_job_that_it_supersedes` in `tests/experiment/test_checksums.py`.
