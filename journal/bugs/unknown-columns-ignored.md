# A column with another name was ignored silently

## Found by

An independent test of input files.

## Symptom

`elevation_min` in a station file gave four times the contact time, and `battery_energy_wh` in a sensor file 20 times the battery.

## Cause

Each reader had a list of likely synonyms, and ignored every other column without a message.

## Fix

[One rule](../unknown-columns.md) for all readers, and a warning that names every unused column.

## Test

`tests/test_unknown_columns.py`.
