# Faults of many sensors slowed the verdict

## Found by

An independent review of the checkers' changes.

## Symptom

In a job with any commit gap over 3W, the measure of coverage took 5.8 s instead of 0.04 s for each fault that hit all 20,000 sensors of the lab's fleet.

## Cause

It evaluated every relay again for each victim's start and end, although no sensor affects coverage.

## Fix

Sensors are left out of its input.

## Test

`test_sensors_faults_are_left_out_of_the_measure_of_coverage`
