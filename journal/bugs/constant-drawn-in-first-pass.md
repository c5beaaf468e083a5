# A constant that the first pass draws is refused at a load

## Found by

Training unusual models and loading their versions.

## Symptom

A layer caches random values from the global generators in a global variable, in its first `forward`. The job trains, but each load is refused as another model, with a wrong cause.

## Cause

The job's first pass follows the factory's call and continues its random sequence. A load's first pass was the fingerprint's, which has another seed.

## Fix

A load repeats the job's first pass, on an extra instance and with the generators as its construction left them. It costs one call of the factory and one pass. A first attempt loaded version 0 before that pass, and failed for a lazy layer, which then draws no values.

## Test

`test_first_pass_may_cache_a_random_constant` in `tests/inference/test_module_state.py`.
