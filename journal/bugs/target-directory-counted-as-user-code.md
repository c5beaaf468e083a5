# A library from `pip install --target` counted as the user's code

## Symptom

With `transformers` on `PYTHONPATH` in such a directory, `plan` took 140 s for a ViT of two layers and then ran it in PyTorch. An earlier report had a crash, which this version of the library did not repeat.

## Cause

The search for hidden state had its own rule for installed code: a path with `site-packages`. So it walked all classes and global variables of the library, and a cache there counted as the model's state.

## Fix

It shares the rule of the snapshots, `errors.is_installed_file`, which also reads the `RECORD` of each distribution. The same `plan` takes 7 s and uses the kernels.

## Test

`tests/learning/test_installed_layers.py`.
