# `Optional` arguments of factories had no type check

## Found by

A lead of the independent tests.

## Symptom

`limit: Optional[float]` accepted the string `"1e-3"`.

## Cause

Only the spelling `float | None` was recognised.

## Fix

`Optional`, `Union` and either order are checked when a job of the current format is built. A stored job still loads.

## Test

`tests/plugins/test_optional_arguments.py`.
