# A factory's pickled objects did not load after an edit

## Found by

The independent review of the fixes.

## Symptom

A factory cached an object of its own class with `pickle` or `torch.save`. After any edit of its files, the next run failed with `No module named 'orbitsplit_factory_...'`. So did the extension of a format-3
run with such a cache.

## Cause

A pickle stores the module's name, and the name of a private copy has the digest of all the factory's files.

## Fix

While a factory's code unpickles, a name with any such prefix means that factory's current copy. A pickle that the caller makes of a loaded model still has the prefixed names, so no other program can load it.

## Test

The first two tests of `tests/experiment/test_factory_side_effects.py`. The last is an expected failure for the caller's pickle.
