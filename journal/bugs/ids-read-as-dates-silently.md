# Species' ids were read as dates without a message

## Found by

A review of the known issues.

## Symptom

`110124/north/` beside `110125/north/`, and `2026/4765/north/` beside `2026/5171/north/`, gave the sites as classes.

## Cause

Any number of up to five digits below a date counted as a day or a time. Six-digit ids with common subdirectories have the layout of `260501/owl/`.

## Fix

Possible ids that hold only compass directions are refused, and so are six-digit directories that hold only types of sound.
Whenever several skipped numbers could be ids, the import's warning names them and its reading.

Reading every number below a date that is no valid day or time as a species was tried and undone: an independent test showed that `DATE/0060/owl/` then gave the recorders as classes, without a message.

Refusing all of those was rejected, because `260501/SPECIES/` is a documented layout. Telling `owl` from `marsh` needs a list of all species' names in every language, so that case keeps an expected failure.

Variants of the index, which is the remedy, showed that `110,124` from a spreadsheet became the species 110 and 124. It is now refused, unless other labels show that it is a list.

## Cost

A survey with dates such as `260501` gets one warning.

## Test

The last tests with ids in `tests/data/test_label_layouts.py`.
