# A short mobility trace biased the selection of sensors

## Found by

The second independent test of the clients (`short_trace_biases_selection`).

## Symptom

Sensors that a trace only placed at time 0 were trained about three times as often for the whole job.

## Cause

One move rate, the trace's moves over the time of its last move, applied to all its sensors at all times.

## Fix

A sensor's weight follows its own moves in the time of the next 16 trainings. The random walk's weights are unchanged.

## Test

`tests/fleet/test_trace_effects.py`.
