# An altitude column under another name was ignored

## Symptom

A balloon with 30,000 in `ele` or `gps_alt` flew at 0 m.

## Cause

The pattern of similar names knew `alt` and `elev` only alone or with a unit.

## Fix

It now combines more abbreviations with any sources, datums and units. The column is refused, as `alt` was, because its name need not say metres above sea level.
Refusing every unknown numeric column was rejected: loggers write many, such as `hdop`.

## Test

`tests/fleet/test_gps_fixes.py`
