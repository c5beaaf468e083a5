# A call continued at another site

## Found by

The independent review of the fixes.

## Symptom

In a table that merged the sequences of two sites, a call that crossed the end of `a/1.wav` labelled the start of `b/2.wav`.

## Cause

The next file was inferred from the times, and only the names between the two in the first directory counted against it.

## Fix

An inferred file in another directory must be the first of its directory, after the last of the other. Otherwise the rest of the call is skipped by name.

## Test

`test_call_continues_at_no_other_site` in `tests/data/test_merged_tables.py`.
