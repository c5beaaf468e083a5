# Labelled soundscapes were skipped, and some ids were taken for dates

## Found by

An independent review of the [fix for three layouts](groupings-became-classes.md).

## Symptom

`test_soundscapes/Barn Owl/` beside `train_audio/barn_owl/` was skipped, so the user's test split was lost. The taxon ids in `110124/XC1/` and `120301/XC3/` were taken for dates, and the recordings' directories became classes.
`260501_north/SPECIES/`, six-digit dates beside `misc/`, and `site1/` among labelled soundscapes still became classes.

## Cause

The directories' names were compared literally, although labels are compared without case and separators. Six digits needed no further evidence to be a date, and counted only if every name at their level was one.

## Fix

Soundscapes are compared by the labels' key. Six-digit names without a subdirectory in common are refused as ambiguous, and so is a level of species at which most names begin with such a date.

Ids that all look like dates and share their subdirectories, as `110124/song/` and `120301/song/` do, are still read as dates. No name tells the two apart.

## Test

`tests/data/test_directory_levels.py`
