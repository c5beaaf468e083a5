# After a cold start, a job on a worker sent no checkpoint

## Found by

The independent test of the operator's tools.

## Symptom

An earlier release's sweep was extended on a cluster. Each lost worker returned the job to its old last version, and the fifth failed it.

## Cause

A checkpoint that follows an unplanned fault was not sent, because the job would return to the time before that. A resume's cold start counts as such a fault, but is never undone.

## Fix

The checkpoint is sent if its events hold a resume's cold start. The copy also gains `replay-failure.txt`, and `machine.json`, which the installation of a copy used to delete.

## Test

`tests/experiment/test_cold_started_copies.py`.
