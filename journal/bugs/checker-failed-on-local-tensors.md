# The independent checker could not judge a run with local tensors

## Symptom

With a local BatchNorm layer, `check_promises.py` ended with a `KeyError`. Without that, it reported P3, with no copy of some versions.

## Cause

It expected every buffer in each payload. And it recovered from single disks, of which only five have `frozen.bin`.

## Fix

It omits the buffers of `frozen_names`, and still requires that no version changes them. It adds `frozen.bin` to a group of disks only if three disks have equal copies.

## Test

`test_independent_checker_recomputes_versions_with_local_buffers` in `tests/plugins/test_local_tensors.py`.
