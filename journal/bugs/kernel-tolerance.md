# Kernels ignored a fixed mode, and the check let that pass

## Found by

The project's journal, and the independent test of the clients (`optimized_path_tolerance`).

## Symptom

A backbone that its model keeps in evaluation mode applied dropout. Dropout that a model keeps on in evaluation was omitted.

## Cause

A fixed graph took `self.training` for the job's mode. The check allowed kernels an error of 3%, to cover ties at ReLUs and in pooling windows.

## Fix

A graph is derived in the modes that the model's `train` leaves. If `eval` keeps a replaceable layer in training mode or changes its attributes, no layer is replaced.

Kernels now have the plain tolerance of 0.1%. If they miss it, the reference repeats its steps with clips and weights moved by a relative 2e-5, in both directions. A tie flips in
one of the two, so the sum of both changes is what ties can explain, and only that is added, up to the former 3%. The 14 benchmark models keep their kernels for each of three seeds.

## Test

`test_layer_with_a_fixed_mode` and `test_check_refuses_a_kernel_with_an_error_of_1_percent` in `tests/learning/test_model_conditions.py`.
