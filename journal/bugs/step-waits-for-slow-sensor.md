# One slow sensor delays a commit beyond P4's deadline

## Found by

The narrower check of P4's cycle.

## Symptom

With one sensor of 400 s a step among three at each relay, and W = 120 s, no version commits for 479 s.

## Cause

A step's default timeout follows the slowest invited sensor.

## Fix

Open, and not attempted: it needs a change of the protocol. `round.step_timeout_s` limits the wait.

## Test

`test_one_slow_sensor_at_each_relay_delays_no_commit` in `tests/verify/test_slow_trainings.py`, an expected failure.
