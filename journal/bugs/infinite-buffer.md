# An infinite buffer ended the job as diverged

## Found by

The independent test of the clients (`infinite_buffer_diverges`).

## Symptom

With `FakeQuantize()`, every contribution was refused as `non_finite`, and the message blamed the learning rate. So it was with a constant NaN in a buffer.
A running minimum that started at 1e30 was refused as `out_of_range`, and one that started at 1e9 silently became a multiple of 64.

## Cause

A contribution holds float32 differences from its base, and the observer's `min_val` goes from infinity to a finite value.

## Fix

An element that is non-finite or huge in version 0 has a sentinel. It counts as 0 in differences, and one more word says whether the element is set. The sum of
those words is the weight of the relays that have a value, so the merge stays linear, and stale bases need nothing new. A buffer with an element
of 2048 or more in version 0 has its differences taken in float64.

The first fix only refused such a model by name. Two ways to train it were rejected then. Sending the value in place of the difference leaves no word for "still infinite": a relay whose sensors did not return would count as 0, and a
running minimum never recovers from that. Calibrating version 0 on a batch changes the model.

Cost: 4 bytes in each contribution for each sentinel, also in a constant mask. Revision 1 and jobs of former formats keep their payloads, and so the refusal.

## Test

`tests/learning/test_buffer_ranges.py`, `tests/plugins/test_buffer_sentinels.py`, and `test_constant_nan_buffer_is_no_defect` in `tests/learning/test_model_conditions.py`.
