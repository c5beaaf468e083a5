# Raising an unreached target counted the drain as training

## Found by

The independent test of the operator's tools (`raised_target_moves_stop_past_limit`).

## Symptom

For a job of an earlier release that had stopped at `stop.max_time_s = 1000`, a higher target changed `stop_time_s` to 2,250, and its energy and bytes by half.

## Cause

Any change of a target extended the job. The replay failed, and the cold start deleted the stop, although the unchanged limit stopped the job again at once, after its drain.

## Fix

A complete job whose target stays out of reach is only relabelled.

The first fix also kept a stop whose limit was unchanged. A review showed that this missed a raised target that is still met, and a raised limit inside the former drain.
A cold start now derives the stop from the saved versions and the current settings, and logs it with its own time.

## Test

`tests/experiment/test_unreached_targets.py`.
