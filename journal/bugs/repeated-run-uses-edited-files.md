# A run's own scenario.toml ran edited code

Found by an independent test of the guide.

## Symptom

`run runs/first/scenario.toml` exited with 0 and another model, because the factory's file had been edited. An edited data or fleet file had the same effect.

## Cause

That file names the study's paths, and a new job took a new snapshot of them.

## Fix

A `scenario.toml` beside an `inputs.json` runs from that run's snapshot. Any other file that both jobs name must have its recorded hash, or the command exits with 2.
A path that `--set` replaces is the user's choice, and is not compared.

## Test

The tests `test_own_scenario_*` in `tests/experiment/test_kept_inputs.py`
