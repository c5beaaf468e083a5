# Hidden layers that depend on the class count were taken for per-class ones

## Found by

A comparison with the last release.

## Symptom

Initial weights in another class order were refused if the model's depth was `count // 5 + 1`, or if an auxiliary head had a hidden width of `2 * count`.

## Cause

Any tensor that appeared with one more class counted as a class's submodule. Any axis that grew with the count, and had no effect in evaluation, counted as several entries for each class.

## Fix

A submodule for each class changes the tensors' names with every count. So the model is also built with one class fewer, and a depth that is the same there is no obstacle.
A size is a hidden width if it is that of one layer's rows and of the columns of a sibling that has a row for each class. Those features keep their order, and the sibling's rows follow the names.

A depth that changes with every class, and a second hidden layer of another such width, are still refused.

## Test

`test_hidden_layers_may_depend_on_the_class_count` and `test_training_head_with_two_entries_for_each_class_is_refused` in `tests/learning/test_initial_weights.py`
