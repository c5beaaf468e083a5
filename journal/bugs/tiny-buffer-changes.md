# A buffer's changes under 1e-6 were lost

## Found by

The independent review of the fixes.

## Symptom

A running power of 1e-8 stayed 0 in every version, and BatchNorm on inputs of 1e-4 got a `running_var` of 0. The verdict passed.

## Cause

A change was rounded to 2^-20, and computed in float32, where a fall from 1 to 1e-9 is -1.

## Fix

A fraction word extends the scale to 2^51, and a relay computes the change in float64. `run.json` lists these buffers. A matrix that the check never changes is omitted, because a constant can be most of a model; one that first changes later keeps the scale of 2^20.

Another scale for the two existing words would have lost the range of 4 x 10^12. Choosing the buffers by their size in the check would miss a variance that starts at 1.

Cost: 4 more bytes for each such value in a contribution, and a float64 copy of the change in the worker. Results of models with BatchNorm change by rounding.

## Test

`test_tiny_buffer_trains_as_in_pytorch` in `tests/learning/test_buffer_precision.py`.
