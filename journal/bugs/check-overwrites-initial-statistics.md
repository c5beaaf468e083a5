# The checks wrote to version 0's running statistics

## Symptom

Three of 710 random models were refused: "the value of running_var depends on earlier steps". Each had BatchNorm in a half without a fixed graph. It was never released.

## Cause

To save a copy of the weights, the check's evaluation got the step's own arrays if no layer could modify them. But a PyTorch stage leaves its modules bound to the memory of its last pass.
The search for state then trained those modules, and so updated the buffers that the steps share with version 0.

## Fix

The evaluation gets copies again.

## Test

`test_checks_leave_the_initial_statistics` in `tests/learning/test_model_conditions.py`.
