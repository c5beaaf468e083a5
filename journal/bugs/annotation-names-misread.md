# Three names in annotations were misread

## Found by

A trial of further surveys, after the fixes for [other sites](annotation-of-other-site.md) and [quotes](raven-quotes.md).

## Symptom

`dawn.2.Table.1.selections.txt` labelled `dawn.wav` if `dawn.2.wav` was absent. A name with an accent did not match its form from macOS. A ditto mark in `Species` became a class.
An empty table or an Audacity file without its recording was "not in a species subdirectory".

## Cause

A table's name lost one dotted part after another until any recording matched. Names were compared without Unicode normalisation, and any text was a label.

## Fix

The search stops at a name that is numbered like a recording's. Names are compared in NFC. A ditto mark is no label, so its row is skipped by name; repeating the
row above would be a guess, because Raven sorts its rows.

## Test

`tests/data/test_annotation_names.py`.
