# The caller's values, autocast or process broke a call

## Found by

Leads from the independent test of the clients.

## Symptom

NumPy scalars in `ClipSettings` and `load_version("1")` raised raw errors. Under `torch.autocast`, evaluation raised a `TypeError` or refused the model. `evaluate` through `runpy` started the calling program again.

## Cause

The values were not converted, `isolate_caller` left autocast on, and the restart for the hash seed executed the process's command line, whichever program that named.

## Fix

The values are converted or refused, autocast is suspended, and only the command's own process is restarted. Inside another program the command keeps that program's hash seed, and the fingerprint guards it like the Python API.

## Test

`tests/inference/test_caller_values.py` and `tests/cli/test_hash_seed.py`.
