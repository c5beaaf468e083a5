# A blank altitude in a trajectory was not interpolated

## Found by

A lead of the second independent tests.

## Symptom

A balloon dropped to its region's altitude at each waypoint without one.

## Cause

Each blank cell took the default.

## Fix

It is interpolated between the relay's other waypoints. The default applies only if it has none.

## Test

`test_blank_altitude_is_interpolated` in `tests/fleet/test_trace_effects.py`.
