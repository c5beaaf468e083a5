# Ordinary survey layouts lost their annotations

## Found by

The independent review of the fixes.

## Symptom

With one exported clip in `labels/`, every table of `labels/` lost its recording in `audio/`. So did a recording that was moved below the directory of its
`Begin Path`. A table with `Begin Path` and `End File` was refused if two sites had files of one name. The release loaded all three.

## Cause

The fix for tables that labelled another site took any directory with a recording for a site. `End File` was searched by its name alone.

## Fix

A directory is another site only if it does not contain the recording, and has one that is numbered alike or annotated from the same directory.
`End File` gets the directory of `Begin Path`.

A recording whose name holds its site, or the date of its directory, is used from any directory.

Without such names, two layouts stay skipped, with a reason: a table without paths that is beside one of several directories
of recordings, and a second table of a recording in a directory that is further away than the first. No rule can load them. Renaming `audio/` and `second/` to
`north/` and `south/` turns the second into the site without recordings of `test_table_labels_no_recording_of_another_site`, and `day1/` and `day2/` to `site1/` and `site2/` the first into
a site that lacks one recording. Durations are no evidence, because recorders share a schedule. Loading when most of a directory's
recordings are named was rejected: it is usually right, but labels the wrong audio silently when it is not.

## Test

`tests/data/test_survey_layouts.py` and `tests/data/test_survey_evidence.py`.
