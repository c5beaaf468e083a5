# A product with a sparse matrix had the FLOPs of a dense one

## Found by

The independent review of the fixes.

## Symptom

A sparse filter bank raised a step's FLOPs, and so its time and energy, by the inverse of its density. The forward pass of `torch.sparse.mm` counted as one operation for each value of the dense matrix.

## Cause

The count used the factors' shapes alone, and did not know `_sparse_addmm`.

## Fix

A sparse factor scales the count by its share of stored values.

## Test

`tests/learning/test_sparse_flops.py`.
