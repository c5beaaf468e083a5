# A commit timeout after one refusal was reported as divergence

## Found by

An independent review of further attempts.

## Symptom

A job that reached `stop.max_commit_gap_s` in an outage failed with "training diverged", if any relay had been refused once on the latest version.

## Cause

At the timeout, `LivenessMonitor` required no count of refusals, and ignored whether a `corrupt_update` fault had caused them.

## Fix

Divergence then needs three refusals of one relay within the commit gap. Otherwise the error names what the round was waiting for, and then the refusals. The job fails at the same time as before.

## Test

`test_commit_timeout_after_one_refusal_is_no_divergence`
