# `splitfed_v1` discarded every round of a large or slow sensor

## Found by

A review of the pairs of learning features.

## Symptom

With local epochs, a sensor of 600 steps took the first ones in every round, and the job said so. But none of its clips ever affected the model. The same held for a slow sensor without local epochs.

## Cause

A straggler leaves the round without returning its front, and `splitfed_v1` averages only the backs whose fronts return. Its limit is the same in every round.

## Fix

Under that scheme the relay marks a straggler's last gradient, and the sensor answers with its front, which is weighted by its own steps. The plan first reserves the time of every front's return. If the fastest sensor could then not finish, the straggler is dropped as before, so no commit is later.

Averaging only its back would need no message, but that copy has been trained on a front that nobody keeps. The other schemes keep their results, because a straggler's steps already train their one back.
Jobs with `splitfed_v1` and a slow-sensor note get other versions.

## Test

`test_large_sensor_returns_its_layers_under_splitfed_v1` in `tests/plugins/test_unequal_sensors.py`, and the jobs of `tests/oracle/` with a slow sensor
