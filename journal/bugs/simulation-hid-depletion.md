# `--simulate-s` hid depleted batteries

## Found by

An independent test of `plan`.

## Symptom

The simulation ended early without a `failure`, and reported 179 versions a day for 18.

## Cause

Depletion is a stop reason and not an exception, and only exceptions became the `failure`.

## Fix

That stop reason is the `failure`. It has no cost.

## Test

`tests/experiment/test_wrong_forecasts.py`
