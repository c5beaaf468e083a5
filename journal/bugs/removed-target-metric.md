# Removing a `target_metric` target was refused

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

`--resume` without the target exited with 2, although the manual extends a job whose target is removed.

## Cause

The comparison of inputs ignored the raised `stop.target_value`, but not `stop.target_metric`.

## Fix

A request without a target ignores every key that describes one. Another metric with a target is still refused.

## Test

`tests/experiment/test_repeated_commands.py`.
