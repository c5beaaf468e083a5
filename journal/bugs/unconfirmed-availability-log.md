# A missing or foreign availability log hid a stall

## Symptom

A planted gap of 1,936 s and a relay in none of 25 versions passed the independent checker once `links/availability.log`
was deleted or shortened. Both checkers passed them with the log of a job whose sensors were paused.

## Cause

The independent checker took the absence of a row for the absence of sensors. No record ties the log to its job.

## Fix

The independent checker repeats its two checks with usable sensors in the log's gaps, and prints `partial` for what it then finds.
`verify` makes P4 and F2 `partial` if the log is longer than in `final-watermark.json`, as it already did if it is shorter.
A foreign log of exactly the same length is still accepted, and the independent checker accepts one of any length.

## Test

`tests/checker/test_unlogged_periods.py`, and `test_availability_log_that_is_longer_than_the_jobs_own_is_an_omission`
