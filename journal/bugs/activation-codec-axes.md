# An activation codec got scrambled axes

## Found by

The second independent test of the clients (`activation_codec_scrambled_axes`).

## Symptom

With the built-in model cut after its last block, a codec's tensor had the right shape, but permuted values.

## Cause

That block writes channels first, so that `Flatten` needs no stage. The codec's adapter took every image for channels-last.

## Fix

The split model states the order of its activations, and the adapter follows it.

## Test

`test_activation_codec_gets_the_axes_of_pytorch` in `tests/learning/test_model_conditions.py`.
