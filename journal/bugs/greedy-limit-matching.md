# A sweep was refused although each stored job had a requested one to continue it

## Found by

The independent review of the fixes.

## Symptom

Variants `first` and `second` had `stop.max_versions` 1 and 2, and were edited to 3 and 1. The sweep exited with 2,
although the stored jobs fit the other way round. Nothing was lost or mislabelled.

## Cause

Pairs were chosen greedily, and a stored job preferred the request of its own name.

## Fix

The greedy choice stays. A stored job that it leaves only lowered limits is then matched along an augmenting path.

## Test

tests/experiment/test_limit_matching.py
