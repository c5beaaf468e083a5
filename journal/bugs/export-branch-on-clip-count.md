# An exported model lacked a branch on the number of clips

## Found by

The independent review of the fixes.

## Symptom

With `if x.shape[0] > 16` or `== 1` in a `forward`, `export` wrote a file that gave other scores for those batches.

## Cause

PyTorch records such a condition as an assumption, which ONNX omits, and the comparison used 16 clips only.

## Fix

Each file is also compared on one clip, and on the least count that violates each assumption. Refusing every assumption was rejected: the recurrent and attention layers of PyTorch have some, and a layer that divides a large batch is exported rightly. Counts above 2049 are not compared, to limit the memory.

## Test

`test_branch_on_the_clip_count_is_refused` in `tests/inference/test_export_comparison.py`.
