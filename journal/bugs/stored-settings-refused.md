# Stored jobs could not continue with settings that new jobs refuse

## Found by

The independent review of the fixes.

## Symptom

With directories of release 8374605:

- A run or a grid with `constellation.satellite_count` over a plan of named nodes was refused on resume, extension and fork.
- A seed that was added to a sweep was refused for `constellation.relay_nodes`, or had a pass window of 809 s beside its replicate's 264 s.
- `load_scenario` told the user to remove a setting, and the resumed run then refused the removal.

## Cause

The rule for `satellite_count` did not exempt stored jobs. Only a job that had begun got `former_format_version`. A removed setting counted as a changed input.

## Fix

The rule exempts them. Every job of an earlier sweep has the sweep's format, so an added one also lacks the later checks of plug-ins; that is the cost of comparable jobs.
A stored job gets a removed value back, and a sweep's jobs get one that all stored jobs share.

`load_scenario` and `load_sweep` know no directory, so they still refuse the unedited file. A sweep with a grid over such a key continues only from its path.

## Test

`tests/experiment/test_former_settings.py`.
