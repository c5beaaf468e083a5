# A hidden layer that is a child of the model was still taken for a per-class one

## Found by

An independent review of the [fix for hidden layers](hidden-layers-taken-for-classes.md).

## Symptom

Initial weights in another class order were refused if the two layers of an auxiliary head, with a hidden width of `2 * count`, were attributes of the model itself.

## Cause

Two layers count as siblings if their tensors' names have the same parent. For a name with one dot, such as `hidden.weight`, the code took the layer for its own parent.

## Fix

The parent is the name without its last two parts, which is empty for a child of the model.

## Test

`test_hidden_layer_may_be_a_child_of_the_model` in `tests/learning/test_initial_weights.py`
