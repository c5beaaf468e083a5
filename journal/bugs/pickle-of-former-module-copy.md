# A factory's pickled objects did not load after an edit

## Found by

The independent review of the fixes.

## Symptom

A factory cached an object of its own class with `pickle` or `torch.save`. After any edit of its files, the next run failed with `No module named 'orbitsplit_factory_...'`. So did the extension of a format-3
run with such a cache.

## Cause

A pickle stores the module's name, and the name of a private copy has the digest of all the factory's files.

## Fix

While a factory's code unpickles, a name with any such prefix means that factory's current copy.

The caller's own pickle of a loaded model had the prefixed names too, so no other program could load it. `load_model` now registers a `copyreg` reducer for the user's classes, and for layers that hold
the user's functions. The pickle then has calls of the standard library, which take the private copy if the process has it, and otherwise import the plain name. It needs `weights_only=False`.
Plain names alone were rejected: the same process could not load the pickle, or would get another study's class.

## Test

The first two tests and the last of `tests/experiment/test_factory_side_effects.py`.
