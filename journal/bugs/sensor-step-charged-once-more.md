# A round of N steps cost N + 1 times the sensor's step

## Found by

The independent test of a study.

## Symptom

`training.sensor_step_s = 100` added 200 s to a round of one step, which biased a study of the cut.

## Cause

Every reply of a sensor followed a whole step's compute time, including the return of its layers.

## Fix

That return has none: in the planned durations, in a scheduled round, and message by message. Every round is one sensor step shorter, so simulated times change.
Two tests in tests/protocol/test_relay.py need a round of a certain length, and got a step time that keeps it.

## Test

`test_each_step_costs_its_compute_time_once` in tests/simulation/test_sensor_links.py
