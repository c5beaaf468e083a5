# A single time column was ignored

## Symptom

With only `seconds`, every clip of a file got all of the file's species.

## Cause

The search for unnamed times knew starts and pairs, but no lone end or centre.

## Fix

BirdCLEF's `seconds` is read as the end of a 5 s window. Any other lone time is refused, because neither its window's length nor its side is known.

## Test

`tests/data/test_label_layouts.py`
