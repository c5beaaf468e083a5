# A sensor's crash after a move gives a false violation of P4

## Found by

The seeded trial 19007135, which has another timeline now.

## Symptom

`verify` reported rule 2, although the only sensor at the relay of its cycle was paused.

## Cause

A crash can lose a sensor's rows of its moves, so `verify` knows no location for it between the rows around the crash. It then counts the sensor as usable at every relay that it has ever visited.

## Fix

Open. Counting such a sensor as absent would hide real misses. An exact verdict needs the moves from another source than the sensor, which changes the run directory.

## Test

`test_sensor_that_has_left_a_relay_gives_it_no_cycle` in `tests/verify/test_known_verdict_errors.py`, an expected failure.
