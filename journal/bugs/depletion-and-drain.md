# With batteries, results came from the drain

## Found by

The independent test of a study.

## Symptom

After `batteries_depleted`, the final version committed 365 s after the costs had stopped. Under a time limit, `depleted_sensor_count` was 24 instead of 0.

## Cause

The drain was identified from `[stop]` and the target alone, and the summary counted every depletion in `events.log`.

## Fix

Versions after a stop for the batteries are the drain's, and depletions count until training stopped. Counting the costs until the later commit
would have given this one stop rule another period. A job that an earlier release finished keeps its final version.

## Test

The tests of depletion in `tests/experiment/test_conservation.py`.
