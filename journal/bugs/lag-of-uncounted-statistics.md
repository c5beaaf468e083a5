# Statistics lagged in a BatchNorm subclass and with unequal sensors

## Found by

An independent test of pairs of learning features. The second form was found by reading.

## Symptom

A subclass that calls `functional.batch_norm` itself reached a recall of 0.75 instead of 0.92. With local epochs, a contribution's statistics stayed short of the round's own.

## Cause

Any instance of BatchNorm was assumed to advance its counter and to use its `momentum`. And the divisor was that of the mean counter, or of the longest sensor, although it is not linear in the steps.

## Fix

The model's check measures every statistic's momentum, and the counter is used only if it explains the measurement. The divisor is the weighted mean of each sensor's own.

## Test

`tests/learning/test_statistic_lag.py`.
