# A short migrated run could not be forked

## Found by

A comparison with the last release.

## Symptom

A fork of a run that began in format 5 exited with 2, also at a version that this release had computed.

## Cause

No replay repeats a cold start, so the fork needs a later checkpoint. A job of under 45 s saved none, and one of under 48 versions kept only its last.

## Fix

A job saves a checkpoint just after a resume's cold start, and keeps the first one after any unplanned fault. A fork before the second new version still needs the former formulas, and is refused.

## Test

`test_short_migrated_run_is_forked_after_its_cold_start` in `tests/experiment/test_releases.py`
