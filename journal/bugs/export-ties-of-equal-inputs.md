# The comparison took equal inputs for a tie

## Found by

The independent review of the fixes.

## Symptom

A file passed whose `kthvalue` chose other indices in saturated clips. So did one with a random layer beside a mask of the maxima.

## Cause

The offsets that measure ties moved equal inputs apart, which no rounding does.

## Fix

Equal inputs get equal offsets.

## Test

`test_equal_inputs_are_no_tie` in `tests/inference/test_export_comparison.py`.
