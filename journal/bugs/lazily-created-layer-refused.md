# A random augmentation that caches a layer is refused

## Found by

Testing of ordinary PyTorch idioms in plug-ins and models.

## Symptom

An `augment_batch` that creates a constant `nn.Conv2d` in its first call, and then adds noise, "gave two results".

## Cause

The constructor draws from the global generator. A new object runs it and the witness does not, so their noise differs.

## Fix

Open. The message and the manual say to create the layer in `__init__`.

A prototype repeated the call on the new object after a mismatch, and compared that result. The test's job then finished. So did one whose first call also zeroes its clips, which a plain loop does once and the job in every round.
That is the hidden state which the check must refuse, so the prototype was dropped. Undoing the constructor's draws instead would give equal weights to the layers of an augmentation that creates several random ones.

## Test

`tests/plugins/test_object_lifetimes.py`: `test_random_augmentation_caches_a_layer`, an expected failure.
