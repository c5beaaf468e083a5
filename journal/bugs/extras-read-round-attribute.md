# `compute_extras` could not read an attribute of its round

## Found by

Testing of ordinary PyTorch idioms in plug-ins and models.

## Symptom

Adaptive clipping, whose `correct_change` stores a norm for `compute_extras`, was refused with `AttributeError`.

## Cause

To find the shapes of the extras, `compute_extras` was called on a new object, without the earlier methods of a round.

## Fix

If that call fails, it is repeated after `correct_gradient` and `correct_change`, with a random sample. Calling them always was rejected, because they may raise for a sample in an algorithm that works today. Open: `compute_loss` needs the class count, which the merger lacks. The refusal now says to give its attributes a default.

## Test

`tests/plugins/test_object_lifetimes.py`: `test_extras_read_an_attribute_of_their_round`, and an expected failure for the loss.
