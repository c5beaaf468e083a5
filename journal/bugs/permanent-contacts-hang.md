# A job with permanent contacts never started

## Found by

The independent test of a study (`permanent_contacts_hang`).

## Symptom

With contacts of 10^9 s, the job cached hours of the plan without end.

## Cause

It computes the plan 5W ahead, and W was the contacts' length.

## Fix

W is at most 24 hours. A shorter W only tightens the deadlines. The independent checker applies the same limit.

## Test

`test_permanent_contacts_have_a_bounded_pass_window` in `tests/contacts/test_plan_passes.py`.
