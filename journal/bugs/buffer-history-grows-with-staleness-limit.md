# The buffers' history grew with an automatic staleness limit

## Found by

An independent test of the limits of size.

## Symptom

With the FedBuff example's settings and BatchNorm, a 44 kB model replicated 7.6 MB for each version, and each version took longer.

## Cause

The state kept every version within the staleness limit, and `"auto"` gave a limit far above any real staleness.

## Fix

A relay's bases only rise, so the state has each relay's last merged base, and drops the versions before the oldest. No version changes. A relay that never contributes still keeps the history as long as the limit, because it may hold any version.

## Test

The test of the oldest base in `tests/learning/test_buffers.py`.
