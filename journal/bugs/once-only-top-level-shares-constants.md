# A second seed's model gets the first one's cached constant

## Found by

A review of the fix that lets a program load two seeds of a model whose top level runs only once.

## Symptom

With `torch.set_num_interop_threads` and a seeded constant in a global dictionary, the second loaded model had a gain of 1.003788, and 1.003073 when loaded alone. The digests of a sweep were equal locally and on a cluster.

## Cause

`load_shared_copies` returns the first copy of the module if its top level fails when repeated. The check of the logits tolerates 1%.

## Fix

Open; no fix was tried.

## Test

`tests/inference/test_shared_top_level.py`, as an expected failure.
