# A sensor's crash after a move gives a false violation of P4

## Found by

The seeded trial 19007135, which has another timeline now.

## Symptom

`verify` reported rule 2, although the only sensor at the relay of its cycle was paused.

## Cause

A crash can lose a sensor's rows of its moves, so `verify` knows no location for it between the rows around the crash. It then counts the sensor as usable at every relay that it has ever visited.

## Fix

`verify` computes the moves of the crashed sensors again, from the scenario's seed or trace and the fired `move` faults. It uses a sensor's schedule only if that agrees with each of the sensor's rows.
The run directory is unchanged; the first analysis had wrongly assumed that it must change. Counting such a sensor as absent would have hidden real misses.

The same false violation needed no crash if a sensor moved before its first step. It is now at its initial relay until then.

The location stays unknown, as before, if the trace or a file of the fleet is missing or changed, or if a cold start follows the sensor's forced move.

The cost is one pass over the moves, only in a job with mobility and a sensor's fault or a turn without a step.

## Test

`tests/verify/test_sensor_locations.py`.
