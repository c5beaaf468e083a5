# `report` executed a run's code

## Found by

The independent code review.

## Symptom

With a stale or absent verdict, `report` imported the strategy's file that the run named.

## Cause

It verified the run again, which recomputes each version with that strategy.

## Fix

A report's verification omits that recomputation, says so, and is not saved.

## Test

`tests/cli/test_untrusted_runs.py`, which also covers `status`, `history` and `recover`.
