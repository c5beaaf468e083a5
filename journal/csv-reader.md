# Reading users' CSV files

## Problem

Traces and partitions reach tens of millions of rows. The same files come from spreadsheets, with
titles, empty rows, semicolons and decimal commas, and an error must name its line. The `csv` module
handles all of that but costs 4 to 6 µs a row with the checks. `numpy.loadtxt` is about ten times as
fast, but rejects irregular rows and does not return line numbers.

## Decision

The file is read in blocks of 256 Ki characters. `loadtxt` gets each block first, with a structured
type that covers every column, so a row with an extra cell (an unquoted decimal comma) fails. Only a
block that fails is parsed cell by cell, which either accepts it or raises the located error.

Single runs of `read_table` on one core of a shared machine, three columns:

| File | Rows | Time |
|---|---|---|
| Numbers | 10 million | 5.0 and 5.5 s; 590 MiB peak |
| Numbers, semicolons and decimal commas | 10 million | 3.2 and 4.4 s |
| Two text columns (`sensor-12`, `relay-3`) | 10 million | 14.3 and 15.7 s; 2 GiB peak |
| Text columns and decimal commas (cell by cell) | 1 million | 3.8 and 3.9 s |
| Refusing 10 million rows against a limit of 9 million | | 0.03 s |

## What failed

The first version sent any block with an empty line to the cell parser, because its line numbers
were no longer consecutive. One empty line in a thousand made a million rows take 6.35 s. Numbering
the non-empty lines before calling `loadtxt` brought that to 0.26 s.

Decimal commas beside text columns still take the slow path: replacing commas in the whole block
would change the text.

## Ambiguous numbers

`1.250` between semicolons is 1250 in a German spreadsheet and 1.25 elsewhere. The reader accepts it
only if another value in the file, such as `2.5`, shows that the point is decimal. Otherwise it stops
with the line and both corrections, because a wrong guess would scale a time by a thousand unnoticed.
