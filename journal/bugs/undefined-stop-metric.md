# An undefined metric completed a plateau

## Found by

An independent test of the stop rule with local tensors.

## Symptom

With `model.local` and one species a relay, a plateau of `macro_auroc` stopped a learning job at version 2, and the verdict reported P4. As a target, it was never met, without a message.

## Cause

The metric is NaN without negative clips, or for a class that no relay has. The check before the job knew only the split's classes. The job also counted version 0 as stale if its value was NaN, and the verifier did not.

## Fix

A new job is refused if its metric is NaN for every model, which includes the AUROC of a split with one class. Version 0 never counts.

## Cost

A job with local tensors counts its relays' labels once more at its start. That was not timed.

## Test

`tests/experiment/test_targets.py`, which also compares each refusal with the computed column.
