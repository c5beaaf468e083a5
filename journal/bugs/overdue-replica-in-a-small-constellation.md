# An overdue replica exempted a stall if under five satellites were live

## Found by

A review of the exemptions.

## Symptom

Of six satellites, a replica had restarted and was never admitted again. Much later two others paused. Nothing committed, and both checkers exempted the stall, although four satellites were connected.

## Cause

A crashed replica counted as replaced after 3W only while five satellites were live, as if a replacement needed a whole new set.

## Fix

Each overdue replica counts if a live satellite could have replaced it, which can be the restarted one itself. With five live satellites that is the former rule, so both checkers only accept less.

## Test

`test_replica_that_is_overdue_in_a_small_constellation_exempts_nothing` in `tests/verify/test_voters.py`
