# A plug-in with an unassigned closure variable failed

## Found by

The independent review of the fixes.

## Symptom

A valid strategy ended its job with `ValueError: Cell is empty`.

## Cause

A witness's state includes the closures of the user's functions. A variable that the enclosing function assigns only in one branch has no value to read.

## Fix

Such a variable counts as empty.

## Test

`tests/plugins/test_witness_state.py`.
