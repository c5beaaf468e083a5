# Privacy noised a float64 constant, and each name of a tied buffer

## Found by

An independent test of the promises about learning.

## Symptom

A frozen float64 window changed by 221% in three versions. A BatchNorm with two names got two different variances, so the run could not be loaded.

## Cause

The check compared a node's float32 value with the float64 original. The mechanism knew only the aliases of trained parameters.

## Fix

The comparison uses the rounded original, and the mechanism has every tied name. The words of such a buffer stay as they were, because stored sums have them.

## Test

The test of tied buffers in `tests/plugins/test_private_tensors.py`.
