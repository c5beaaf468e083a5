# One lost file of `audit/` failed every cold start

## Found by

An independent test of upgrades and restores.

## Symptom

The extension of a complete job with `model.local` made it a failed one, for good.

## Cause

A cold start evaluates every stored version again, which needs its local tensors. Training continues from the relays' disks, and does not.

## Fix

A version that needs a lost file takes the metrics of the relays' models from its former row of `metrics.csv`. A new version has NaN there, until each affected relay has contributed again. The verdict still names the file.

Refusing the extension would have been shorter, but would not help an interrupted job. Evaluating with a relay's older tensors would give wrong numbers.

## Cost

One read of `metrics.csv`, only after such a loss.

## Test

`tests/experiment/test_learning_format.py`.
