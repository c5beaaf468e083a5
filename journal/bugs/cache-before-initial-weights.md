# A cache of constants ignored the initial weights

## Found by

The independent test of the clients (`constant_cache_ignores_initial_weights`).

## Symptom

`metrics.csv` gave a recall of 0.925 for a version that has 0.735.

## Cause

The shape probe and the check ran on the factory's weights, and filled the cache. `model.initial_weights_path` was read afterwards.

## Fix

Both instances call `load_state_dict` before their first pass, and the check runs on those weights. Lazy layers have no shapes until a pass, so a third instance
gives the names and shapes that the file must have. Cost: that call of the factory.

## Test

`test_cache_of_constants_has_the_initial_weights` in `tests/learning/test_model_conditions.py`.
