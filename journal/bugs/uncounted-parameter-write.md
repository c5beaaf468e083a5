# A parallel evaluation missed a write through `.data`

## Symptom

Found by reading. If a model changes a parameter through `.data` while it is evaluated, each process of a long `evaluate` continued from its own copy. The metrics then depended on the number of cores.

## Cause

To avoid reading large parameters, the check compared PyTorch's count of writes, `_version`. The tensor that `.data` returns has a count of its own.

## Fix

The bytes of parameters and buffers are hashed after each batch. A batch of 64 clips costs far more than that.

## Test

`tests/inference/test_parallel_batches.py`.
