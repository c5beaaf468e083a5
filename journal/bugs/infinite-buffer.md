# An infinite buffer ended the job as diverged

## Found by

The independent test of the clients (`infinite_buffer_diverges`).

## Symptom

With `FakeQuantize()`, every contribution was refused as `non_finite`, and the message blamed the learning rate. So it was with a constant NaN in a buffer.

## Cause

A contribution holds differences from its base, and the observer's `min_val` goes from infinity to a finite value.

## Fix

An unchanged NaN is now no change. A non-finite element that becomes finite is refused by name before the job, or ends it by name later. The model does not train.

Two ways to train it were rejected. Sending the value in place of the difference leaves no word for "still infinite": a relay whose sensors did not return would count as 0, and a
running minimum never recovers from that. Calibrating version 0 on a batch changes the model. An exact merge needs a count for each such element in payloads, sums and the audit.

## Test

`test_infinite_buffer_that_becomes_finite_is_named` and `test_constant_nan_buffer_is_no_defect` in `tests/learning/test_model_conditions.py`.
