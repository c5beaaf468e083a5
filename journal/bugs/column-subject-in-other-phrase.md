# A column's subject was sought only before its first preposition

## Found by

An independent test of the fixes for upgrades.

## Symptom

`in_service_altitude_m` was ignored. `height_of_snow_m`, `fiber_mbps`, `cost_per_wh` and `freq_start` were refused.

## Cause

Only the first phrase was read, and a unit of energy or data rate overruled every word.

## Fix

The first phrase with a known word has the subject, and an object may follow `of`. An error or a price counts with any unit. Without a unit, a quantity of another dimension counts at any position.

## Cost

Three short lists of words. A gap in them causes a refusal.

## Test

`tests/test_unknown_columns.py`.
