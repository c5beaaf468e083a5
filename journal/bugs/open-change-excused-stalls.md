# A change of the voters that stayed open excused any stall

## Symptom

In a constructed record with W = 100 s, a change was open from 1 s on. A pause of two old voters and one new one then excused a stall of 500 s, and P4 was `kept`.

## Cause

While a change is open, a fault that takes the quorum of either set is an exemption. The protocol logs the sets itself, and no rule limited how long it could keep both.

## Fix

Both checkers report a change that stays open for 3W. The clock stops during exemptions, and while the contact plan splits a quorum, plus W/2. A change lasts until its oldest set is dropped, so replacing the new set restarts nothing.

## Test

`test_change_that_stays_open_despite_both_quorums_is_reported` in `tests/verify/test_voters.py`, and its counterpart in `tests/checker/test_timeliness.py`
