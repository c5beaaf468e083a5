# A CSV file with a note of two lines was refused

## Found by

The independent test of the clients.

## Symptom

"Windy, light rain", a line break and "Two birds, distant" in one cell were "later rows" between unpaired quotes.

## Cause

The [search for ditto marks](raven-quotes.md) only counted a cell's delimiters.

## Fix

The last line must have the cells that precede the quote's column, and a text with a space after every comma is prose unless the header has such spaces.
A note that is spelt exactly like two rows is still refused, and the message now names its line break too.

## Test

The last two tests of `tests/data/test_shared_tables.py`.
