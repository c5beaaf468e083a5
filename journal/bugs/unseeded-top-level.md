# Random constants of a user's file differed between processes

## Found by

The independent test of the clients.

## Symptom

A random projection at the top level of a model's file gave a recall of 0.41 in `evaluate` for 0.905 in the job. Random values in a strategy's `__init__` gave weights that varied.

## Cause

The model's file was imported before the generators were seeded. `get_weight` was called on an object that did not come from `create_plugin`.

## Fix

The generators are seeded with a constant before the top level, and with the job's seed before the factory, so models without such constants keep their version 0.
A module that a method imports is seeded too, and the generators are restored after it. `get_weight` uses a seeded object, which executes the strategy's file once for each contribution.

## Test

The tests of random constants and of a strategy's random values in `tests/experiment/test_recorded_code.py`.
