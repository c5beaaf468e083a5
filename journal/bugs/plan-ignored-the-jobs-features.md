# `plan` ignored seasons, batteries, carriers and commit rules

## Found by

Independent tests of the limits, and of the protocol with carriers.

## Symptom

- With a season, the simulated time was 20 to 120 times too short.
- With carriers, `buffer` admitted a job whose distant region was always stale, and `all` refused a job that merges every relay.
- Under `buffer` with stations, it assumed 7,102 versions for 866.
- The peak disk was up to 5 times too low with carriers or a robust aggregation.

## Cause

Three forecasts each modelled a part of a job: duty cycles, the mean work, and the carriers' staleness under a timer.
The disk estimate counted former replicas by versions instead of time, and left out the carriers' files, the route tables, each block's adjacency and the hours that routes look ahead.

## Fix

[One forecast](../plan-forecast.md). It costs `run` 0.01 CPU seconds for the lab's job, 0.2 without a target, and about 2 for three days with stations.

## Test

`tests/experiment/test_wrong_forecasts.py`, `test_unplanned_resources.py`, and `tests/cli/test_left_out_relays.py`
