# An algorithm's step counts and state were not those of each copy

## Found by

An independent test of pairs of learning features.

## Symptom

With local epochs, SCAFFOLD's control variate was 0.52 times the gradient. Under `splitfed_v1`, momentum in `correct_gradient` was 84% off. With a schedule that reaches 0, the SCAFFOLD example failed as diverged.

## Cause

Every context had the round's longest step count. All copies of the back shared the relay's object. The example divided by the learning rate.

## Fix

A sensor's context has its own count, and the relay's has the weighted mean. Each copy of the back has its own object. The relay's object also gets those calls if it has a later method, because the manual lets such a method read attributes from them. The example sends no extras at a rate of 0.

## Test

`tests/plugins/test_sensor_copies.py`.
