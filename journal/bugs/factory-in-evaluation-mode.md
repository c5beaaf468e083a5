# A model whose factory called eval was loaded with stale values

## Found by

A comparison of unusual models on the release and on the current code, through `run_job` and `evaluate_run`.

## Symptom

A layer that caches or merges weights in `train(False)`, as LoRA does, had a loss of 2.685 in the job and 1.414 in `evaluate_run`, without a message.

## Cause

The loader did not leave evaluation mode before it loaded the version, unlike a job.

## Fix

It calls `train()` first.

## Test

`tests/inference/test_module_state.py`.
