# A table labelled another site's recording

## Found by

The independent test of users' files.

## Symptom

`south/0600.txt`, whose recording was absent, labelled `north/0600.WAV`.

## Cause

The only recording of the right name was taken, wherever it was.

## Fix

Directories are ranked by the names that they share with the annotation file, and a recording is used only if no directory of recordings, and no other
annotation file of its name, fits better. Requiring one directory would have refused `tables/` beside `audio/`.
A site directory with tables alone still matches a recording elsewhere that has no table: it cannot be told from `tables/`.

## Test

`test_table_labels_no_recording_of_another_site` and the test after it in `tests/data/test_surveys.py`.
