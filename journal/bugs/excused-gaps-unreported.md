# The verdict said "P4 ok" about a long stall, and nothing else

## Found by

An independent test of corrupt relays, in which nothing committed for six times 3W.

## Symptom

An excuse that both checkers had hid the stall. Their agreement showed nothing, because they are changed together, and the verdict only counted the gaps that it excused.

## Cause

No check measured P4 without its allowances.

## Fix

`verify/covered_gaps.py` imports nothing from the package. For each commit gap over 3W, it measures for how long half of the relays were healthy and in contact, from `contacts.csv` and the faults.
The verdict prints each excused gap with that time and its reason, and its one-line result names the longest if that is over 3W. If the reason is missing coverage, and the separate check finds 3W of it, P4 is violated.
A job without a gap over 3W pays nothing for this.

## Test

`tests/verify/test_excused_gaps.py`
