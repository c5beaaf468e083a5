# A random augmentation that caches a layer is refused

## Found by

Testing of ordinary PyTorch idioms in plug-ins and models.

## Symptom

An `augment_batch` that creates a constant `nn.Conv2d` in its first call, and then adds noise, "gave two results".

## Cause

The constructor draws from the global generator. A new object runs it and the witness does not, so their noise differs.

## Fix

Open. The message and the manual say to create the layer in `__init__`. Repeating the call on the new object was considered and not tried: it would change the state that the rest of its round reads.

## Test

`tests/plugins/test_object_lifetimes.py`: `test_random_augmentation_caches_a_layer`, an expected failure.
