# Robust aggregation of buffers with stale bases

## Problem

A buffer's change is relative to its relay's base version. The median of the changes plus the mean of the bases is no value that any relay reached:
Krum gave a variance of 0.001 where the relays had measured 0.2.

## Options

These were compared by reasoning, and only the last was built.

| Option | Outcome |
|---|---|
| Relays send a buffer's value instead of its change | It needs no history, but changes every payload's words, so open sums need a migration. 8-bit words and privacy's clipping would act on the whole value. |
| Take the median of the values, and keep the mean of the bases for the statistics' correction | The correction would start from weights on which the selected relay never measured. |
| Correct each contribution's statistics, and then aggregate | One least-squares fit for each contribution and layer, and a second set of formulas beside the mean's. |
| Select by value, and give each element weights of 0 and 1 | The formulas of the mean apply unchanged, also to sentinels and to the correction. |

## Choice

The last. Ties go to the manifest's order, because equal values can have different bases. Unset elements are left out before the trimming, as they are from the mean.
It holds each contribution's buffers in float64 during the commit, as the former median did. The mean does no further work.
