# `verify` and `evaluate` ran files that had changed since the job

## Found by

The independent tests of the clients and of the operator's tools.

## Symptom

An edited plug-in gave false violations of P2, which the saved verdict kept after the file was restored. An edited `*_path` argument gave a recall of 0.57 for 0.915.

## Cause

`verify` compared no hash, and `load_model` only those of the modules.

## Fix

Both run factories under one guard, which compares named files, modules and opened files with the job's record. `load_model` names the file. P2 is `partial`, findings made with
the other code are discarded, and such a verdict is not reused.

A first version also searched for a copy of a file that was present but changed. That hid the edit from the user, so only an absent file is looked up.

## Test

The tests of an edited strategy and of an argument's file in `tests/experiment/test_recorded_code.py`, and the first test of `tests/experiment/test_opened_files.py`.
