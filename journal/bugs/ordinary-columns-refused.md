# Ordinary extra columns were refused

## Found by

A comparison with the last release.

## Symptom

`tether_m` was refused as a possible `altitude_m`, and `battery_level` as a possible `battery_wh`. So were 83 of 137 names of the kind that loggers and site lists have.

## Cause

The list of words that show another subject lacked the parts of a site, the weather, a receiver's error estimates and a battery's state.

## Fix

The list has those words now. `level` and `charge` count only for a capacity, and only without a unit, because `flight_level` and `charge_mah` can be the absent column.

Accepting every unit that comes with an unknown word would need no list, but `ceiling_m` or `hauteur_m` would then put a balloon on the ground. So a name such as `mast_m` or `setup_s` is still refused.

## Test

`test_other_column_is_named` in `tests/test_unknown_columns.py`
