# `"auto"` staleness gave false P2 violations

## Found by

An independent test of the verdict.

## Symptom

A connected job with `round.max_staleness_versions = "auto"` violated P2 for each stale contribution, "outside 0 to 0". `checker/` raised a `KeyError`.

## Cause

`run.json` had the limit only with stations, and `verify` defaulted the missing key to 0. The audit's merger got the same 0, and so kept too little history for the buffers of stale contributions.

## Fix

Every `run.json` has the limit. For an earlier format, a connected job's value is derived, because it is always the default. With carriers, a missing key is an error.

## Test

`tests/verify/test_resolved_settings.py`
