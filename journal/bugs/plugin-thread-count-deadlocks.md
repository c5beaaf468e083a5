# A plug-in that raised PyTorch's thread count blocked the job

## Found by

The independent test of the clients.

## Symptom

With `torch.set_num_threads(2)` at a plug-in's top level, the job hung without a message.

## Cause

The count was reset only after the first import, but each object runs the top level again. The trial rounds started OpenMP threads, for which the forked workers then waited.

## Fix

In a job's processes, `torch.set_num_threads` does nothing once the first factory has loaded. A reset after each call would miss a call that raises the count and then computes. No cost.

## Test

`test_thread_count_cannot_be_raised` in tests/plugins/test_ordinary_code.py.
