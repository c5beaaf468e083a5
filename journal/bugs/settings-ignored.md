# Settings that never reached the job

## Found by

An independent test of sweeps.

## Symptom

- A variant's table replaced a grid's value, although the job's name stated that value.
- A variant's `strategy.optimizer = "adaptive"` left its base's factory in use.
- Central training accepted `deplete_batteries`, and an onboard fleet `rate_sigma`.
- An empty table among a factory's arguments was dropped, and subtables moved to the end.
- `--set 'grid."a.b"=[...]'` was refused.

## Cause

Collisions were checked between equal keys only. A value equal to the default counted as not set. Flattening lost empty tables, and both the sweep's sort by key length and `tomli_w` reordered keys.

## Fix

A key within another collides, unless that is an array whose item no job's name states. A default that a later layer sets against an earlier choice is refused. Arguments are written inline if their order would change.

## Test

`tests/scenario/test_ignored_settings.py`.
