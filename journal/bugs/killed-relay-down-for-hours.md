# A killed relay stayed down for hours

## Found by

The second independent test of the core.

## Symptom

With `round.step_timeout_s = 3600`, a killed relay restarted after 18,000 s. One slow sensor delayed all relays as long after a
cold start.

## Cause

A relay must not boot at a time that its cell has run ahead to, and the only bound on that was the longest possible training.

## Fix

A cell runs at most W ahead, so the delay is at most W. A training that lasts over W is no longer scheduled in one exchange, which
costs wall time. The benchmarks' longest training is 137 s, with W of at least 348 s.

## Test

The first two tests of `tests/simulation/test_fault_durations.py`.
