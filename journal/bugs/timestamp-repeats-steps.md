# A layer that logs the time has every step repeated

## Found by

The case healthy_job_killed, on its rerun.

## Symptom

Its job was not killed, but no longer ended within 25 minutes. It had logged 182 steps after 18 minutes, where 120 are due.

## Cause

The search for a rare deadline repeats every step of a model whose code names a clock, even if no reading reaches a result.

## Fix

Open, and not attempted. Repeating only a sample would again miss a deadline that acts in one step.

## Test

`tests/learning/test_timestamped_steps.py`, an expected failure.
