# The rule for unknown columns missed names that the lists had caught

## Found by

An independent test of the changes to the readers.

## Symptom

`height-above-ellipsoid`, `min_pass_length_s` and `uplink_kb` were unused columns. `groundspeed`, `x_m`, `sd_capacity` and an array `num_classes` were refused.

## Cause

The split of affixes cut `ellipso|id` and `min|utes`. `length` ruled out any match, although it can measure a pass. A leading `num` was no unit.

## Fix

Those words stay whole, `length`, `duration` and `peak` cancel only a match by unit, and `num_` is a count. A name with an unlisted subject and the unit of an absent column, such as `tether_m`, is still refused.

## Test

`tests/test_unknown_columns.py`.
