# Adjacent rows of one pass counted as separate passes

## Found by

The second independent tests of the core (`rate_steps_shrink_pass_window`) and of the clients (`abutting_contacts_shrink_pass_window`).

## Symptom

With nine rows for a pass, W was 53 s instead of 477 s, and so were the rounds.

## Cause

W was the median over rows, and region passes joined only overlapping rows.

## Fix

Both join adjacent rows, as do both checkers. Adjacent rows of equal rate and light time become one contact. A block looks far enough ahead for a long pass of many rows. A job of a former format keeps the W of its `run.json`; `former_format_version` in its scenario tells every process so.

## Test

The first three tests of `tests/contacts/test_plan_passes.py`, and `tests/experiment/test_former_format.py`.
