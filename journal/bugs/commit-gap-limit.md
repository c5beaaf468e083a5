# Gaps of 481 s passed a limit of 100 s

## Found by

The independent test of a study.

## Symptom

A job finished although its gaps exceeded `stop.max_commit_gap_s`.

## Cause

A round's duration was added to the limit, which was checked only twice a round.

## Fix

While training, the limit has a slot of its own, which only a failing job reaches, so no other result changes. The drain keeps the added round: its last
version may have to wait for the timer. The first attempt applied the default of 6 h exactly too, and failed a job with rounds of 8 h; the default
is now at least two rounds.

## Test

The tests of the limit in `tests/experiment/test_conservation.py`.
