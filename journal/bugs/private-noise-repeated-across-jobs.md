# Forks and a sweep's jobs added the same noise to different changes

## Symptom

A relay's payloads in a run and in its fork with another learning rate had a correlation of 0.9998. Their difference was that of the clipped changes, without noise.
Two jobs with different `noise_multiplier` revealed the change itself. So the budgets of several jobs did not compose, as the manual said.

## Cause

The noise's seed had only the job's seed, the relay and the round's time.

## Fix

It also has the SHA-256 of the clipped change and of the standard deviation. A digest of the settings would have changed with a resume's raised limit.
The cost is that jobs with one seed no longer share their noise, so paired comparisons have more variance.

## Test

`test_jobs_with_one_seed_have_independent_noise` in `tests/plugins/test_privacy.py`.
