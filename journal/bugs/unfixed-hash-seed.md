# The order of a set differed between a job and later commands

## Found by

The independent test of the clients.

## Symptom

A layer with `list(set(names))` trained to a macro recall of 0.727, and `evaluate` gave 0.047 for the same version, without a message. A noisy strategy that iterated over
`a.keys() & b.keys()` gave another result in each run, and a later `verify` reported a false violation of P2.

## Cause

Python draws its hash seed for each interpreter. A job's processes are forks of one, so none of its checks saw a second order.

## Fix

A job's processes have `PYTHONHASHSEED=0`. `evaluate`, `predict` and `export` execute themselves again with it. If P2 fails for a job with plug-ins, `verify` judges it again in such an interpreter.

The Python API cannot change its caller's seed. So `run.json` has the logits of one clip under parameters that are drawn by name, and loading refuses a model whose logits differ by over 1%.
Version 0's logits would not do: a head that starts at zero hides the difference. Building the model under a second seed before the job was rejected, because it misses half of the sets of two elements.

With `factory=`, that check was skipped, so a copy of the same code gave another model without a message. A named factory may differ from the job's on purpose. If it does, a new interpreter with the job's hash seed
computes its logits, and only a difference from those is refused.

Cost: one more call of `model.factory` in a job and in the API's loads, and a second start of the interpreter in three commands. It was not timed.

## Test

`tests/cli/test_hash_seed.py`.
