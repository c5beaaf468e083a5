# `deployment_altitude_m` was ignored

## Found by

An independent test of upgrades and restores.

## Symptom

The job ran at the default altitude, with a warning. Format 5 had refused that column.

## Cause

Any word of another subject accepted a column, wherever it stood, unless it was in a second list of modifiers.

## Fix

Position decides. The subject is the last word before any preposition, so another word before the column's own only modifies it. The list of modifiers is gone. Five objects that have a height or a capacity of their own remain as exceptions, and a gap among them costs a rename.

## Cost

A column such as `std_altitude_m` beside an absent `altitude_m` is refused.

## Test

`tests/test_unknown_columns.py`.
