# A robust merge mixed one relay's change with other relays' bases

## Found by

An independent test of pairs of learning features.

## Symptom

With Krum and stale contributions, a BatchNorm variance was 0.001 where the relays had measured 0.2, and one version's loss was 702 instead of 1.2.

## Cause

The aggregation selected among the buffers' changes, and the commit then added the mean offset of all bases. A change means nothing without its own base. Flags of sentinels and the terms of the statistics' correction had the same flaw.

## Fix

The aggregation gives each element of a buffer a weight of 0 or 1 for each contribution, by the value that it reached. The formulas of the mean then apply with those weights. `Format5Merger` keeps the former arithmetic for stored versions. See [the decision](../robust-buffers.md).

## Test

`tests/learning/test_robust_buffers.py`, and the test of stale relays in `tests/plugins/test_corrupt_relays.py`.
