# Three more groupings of recordings became classes

## Found by

An independent test of the importer.

## Symptom

`train/SPECIES/` beside `extra/` gave the classes `train` and `extra`. `260501/SPECIES/` gave the dates. `train_soundscapes/SITE/` beside `train_audio/SPECIES/` added the sites.

## Cause

Each name can also be a class: a train is a sound, and a taxon's id has six digits. The rules looked at names alone, or required equal subdirectories.

## Fix

- A split's name that holds at least half of the directories is refused as ambiguous. A train among many classes stays a class.
- Six digits are a date if every name at that level is a valid one and has subdirectories. About 12% of ids look like a date, so two ids both do with a probability of 1.4%, and three with 0.16%.
- Soundscapes that share no directory name with the other species are skipped, and a numbered site or batch among the species is refused.

A run stores the imported arrays, so none changes.

## Test

`tests/data/test_directory_levels.py`
