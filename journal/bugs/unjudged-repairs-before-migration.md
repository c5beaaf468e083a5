# A late repair before a migration counted as kept

## Symptom

A constructed run with a repair that was 50 s late violated P3. With `contacts_start_us` after that repair, P3 was `kept`.

## Cause

The time before `contacts_start_us` is an exempt period, which stops the clock of repairs too. Only P4, F1 and F2 named it as not checked.

## Fix

P3 names it too, and is `partial`.

## Test

`test_late_repair_before_a_change_of_contacts_is_not_kept`
