# The copies of the frozen parameters were never checked

## Found by

The second independent test of the core.

## Symptom

After three flipped bits, 10W apart, and the loss of two satellites, `recover` rebuilt no version. `verify` had passed.

## Cause

A copy counted if its file existed, even on a satellite that had crashed permanently. `verify` never read it.

## Fix

The coordinator compares the five copies once in each W and at the end, and moves them to live satellites. That reads five times
the frozen parameters in each W; the time was not measured. A first fix compared them only at the end, which is too late for the
3W of a repair. `verify` requires three intact copies in a finished job.

## Test

`tests/verify/test_frozen_copies.py` and `tests/verify/test_frozen_repair.py`.
