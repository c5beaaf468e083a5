# Stale changes made new classes overshoot

## Symptom

When 8 of 15 relays first connected after 90 to 1,000 versions, and 60% of the contributions were one version stale, macro recall fell by up to 0.10 for several versions.

## Cause

A new class's row takes large steps that decay by 0.8 a version. A stale change has not seen the last of them, so it still asks for that class after the model predicts it too often.

## Fix

Those steps decay faster with the mean staleness. [converged-models.md](../converged-models.md) has the options and their figures.

## Test

`test_large_steps_of_a_new_class_end_sooner_with_stale_changes` in `tests/learning/test_convergence.py`.
