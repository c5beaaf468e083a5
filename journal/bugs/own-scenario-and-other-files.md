# The repetition of a run applied to commands that repeat nothing

Found by an independent review of kept inputs.

## Symptom

- With a run's `scenario.toml` and `--set model.factory=...`, the job ran that function as the snapshot had it, not as the user had since edited it.
- A study with its own `inputs.json` beside `scenario.toml` was refused.

## Cause

Two file names identified a run, and its snapshot replaced the study's files whichever factories the command named.

## Fix

The directory must be a run, and the snapshot is used only if that run ran every requested factory.

## Test

`test_own_scenario_takes_another_factory_from_the_study` and `test_study_with_its_own_inputs_file_is_not_taken_for_a_run` in `tests/experiment/test_kept_inputs.py`
