# Figures showed the untrained shared head of a job with local tensors

## Found by

An independent comparison of the figures' CSV files with `summary.json`.

## Symptom

A job's figures by species had recalls of 0 to 0.34, where its table had 0.93 to 1. In a sweep over `model.local` with a target, the local job's curve ended at 0.47, although it had met the target with 0.99.

## Cause

A job's figures dropped the columns `local_recall_K` to save memory. A sweep's curves fell back to `macro_recall` if the jobs' targets named different columns.

## Fix

The figures keep those columns. If any target is local, a sweep falls back to `local_macro_recall`, which every job has.

## Test

`test_figures_of_species_describe_the_relays_models` and `test_sweep_with_shared_and_local_jobs_draws_the_relays_models` in `tests/plugins/test_local_tensors.py`.
