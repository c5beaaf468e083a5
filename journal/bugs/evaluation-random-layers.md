# `evaluate` did not seed random layers

## Found by

The second independent test of the clients.

## Symptom

With Monte Carlo dropout, each call of `evaluate` or `predict` gave another result.

## Cause

A job seeds each half before it evaluates a batch. `compute_logits` did not.

## Fix

It seeds both halves in the same way, and forms the same batches.

## Test

The random layer among the random constants in `tests/experiment/test_recorded_code.py`.
