# An empty or reordered table of arguments was no setting

## Found by

An independent test of the changes to the readers.

## Symptom

After `dropout = {}` was added, a repeated sweep kept its result. A format 5 job got that table at its extension and went on with another model, or was refused because its tables came in another order. A fork lost the order in `before_fork`, so its replay failed.

## Cause

Empty tables and the order of tables began to reach the factory, but were neither recorded as inputs nor tied to `runtime.reader_format`.

## Fix

Both are inputs now; sorted keys need no entry, and the order of the keyword arguments themselves is none. A fork's earlier phases keep theirs. Below format 6, a continued job gets its arguments as its release passed them. A new key that ended in `)` had been taken for a file's hash and ignored.

## Test

`tests/experiment/test_argument_tables.py`.
