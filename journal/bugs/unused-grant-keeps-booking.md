# A grant that no upload used kept the uplink booked

## Found by

The seeded campaign, in seed 2017000124.

## Symptom

A paused relay's request was granted. The uplink stayed idle for the length of that upload, the next one missed the pass, and so the commit missed P4's rule 2.

## Cause

Only its planned end released a booking, whether the grant was undeliverable or the relay failed later.

## Fix

While relays wait, the gateway checks three link timeouts after a grant, and then at every poll, that the relay's link is in use. Otherwise it cancels the booking.
The bookings behind it move forward. The first version left them late, so another upload became urgent and preempted one that was about to end.
The check covers a relay that fails during its upload, which a reaction to the undeliverable grant would not. Cost: a gateway with a queue wakes at every poll.

## Test

tests/protocol/test_full_budgets.py, and the seed in tests/seeded/test_deadlines.py.
