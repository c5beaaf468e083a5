# An extended run of an earlier release falsely violated F2

## Symptom

Release 15c6c52e ran a ring of 8 satellites for four hours, with `contact_failure_fraction = 0.2` and crosslinks of 1 kbit/s, and kept F2.
After an extension, two of four seeds each had three transmissions "outside every contact", all ending within 9 s after a full hour.

## Cause

A contact whose fault is drawn again now ends at the full hour, and a continued job writes `contacts.csv` again from time 0.
The earlier releases gave each message the end of the row that accepted it. So they finished a transmission in progress, and those queued behind it.

## Fix

In a job with contact faults, a crosslink's transmission from before the migration also counts as inside a contact that was open at the last full hour, if the link has been busy since then. Without that condition, which came later, the rule passed a transmission 55 minutes after the contact. Its rate is still judged. Both checkers have that rule.

Setting `contacts_start_us` would have been one line, but leaves P3, P4, F1 and F2 of the whole earlier part unchecked.
Keeping the earlier rows fails for an interrupted job, which has no complete `contacts.csv`.

## Test

`test_f2_earlier_release_emptied_a_crosslink_queue_after_the_full_hour`, and its counterpart in `tests/checker/test_independent_checker.py`
