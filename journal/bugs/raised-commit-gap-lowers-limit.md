# Raising `stop.max_commit_gap_s` could lower the limit

## Found by

The independent test of the operator's tools, as a lead.

## Symptom

With rounds of 8 h, the default of 21,600 s allowed 16 h, and 21,601 s allowed 6 h.

## Cause

The fix in commit-gap-limit.md raised only the default to two rounds.

## Fix

Every higher value is raised too.

## Test

`tests/simulation/test_commit_gap_limit.py`.
