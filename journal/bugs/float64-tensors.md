# float64 buffers were rounded

## Found by

The independent test of the clients (`float64_buffer_rounded`).

## Symptom

A model whose constants need float64 trained as another model, and the check passed.

## Cause

Every instance, also the check's reference, was converted with `float()`.

## Fix

Removing the conversion would refuse models that run only because of it, such as one with a buffer from NumPy. So a model with float64 tensors is probed, and
converted only if it fails on float32 clips, or has float64 at the cut or as its output and the conversion changes neither.

Sessions still hold float32 vectors. An element that equals the rounding of its initial value is bound as that exact value, for large integers too. A buffer that
training changes has float32 precision, and the check refuses it if that changes the next step.

Cost: up to two more calls of the factory. Versions now store a persistent float64 buffer as float64, so such a model has other digests.

## Test

The three tests with `float64` in their names in `tests/learning/test_model_conditions.py`.
