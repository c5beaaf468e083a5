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

Two layouts stay skipped, with a reason, because they equal a site whose recordings are absent: a table without paths that is beside one of several directories
of recordings, and a second table of a recording in a directory that is further away than the first.

## Test

`tests/data/test_survey_layouts.py`.
