# P5's outcomes did not add up to its total

## Found by

The browser test of the reports.

## Symptom

6,663 contributions, but 6,614 + 25 + 49 outcomes.

## Cause

The total counted sent contributions. Work that a crash destroyed before it was sent has an outcome too.

## Fix

The total is that of the outcomes, with the open ones.

## Test

`test_outcomes_add_up_to_the_contributions` in `tests/experiment/test_conservation.py`.
