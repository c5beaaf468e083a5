# A table with `Begin File` or `Begin Path` labelled another site's recording

## Found by

The independent test of the clients.

## Symptom

With the tables of two sites and the audio of one, the other site's species labelled its background, with "0 skipped".

## Cause

The [first fix](annotation-of-other-site.md) compared only the tables that are named after a recording.

## Fix

All tables are read first, and each reference to a name is compared with the others. Two paths that differ in one directory, other than a drive or a user's home, are two
recordings, so one is used only if the recording's own path has that directory. A table above the recordings is no other site, unless it has recordings beside it.

## Test

The first four tests of `tests/data/test_shared_tables.py`.
