# A diverged job violated P4, and crashed the independent checker

## Found by

The test of the cluster under faults (journal/cluster-faults.md).

## Symptom

`verify` reported a missed rule 2 for an interval in which all 28 outcomes were refusals. The independent checker stopped with an `IndexError`.

## Cause

Both counted a relay with a non-finite result as able to train. The independent checker also required an end of training, and an outcome for all work.

## Fix

A version needs a valid contribution, and a relay trains once on each version. So in a failed job, a relay that was refused for such values on the last version has no cycle after that version's commit.
No protocol could commit its work. Every gap that ends in a commit is judged as before, and so is a last gap in which any other relay has a cycle.
The independent checker reads the promise in the same way, and a failed job fails only its check of the summary.

## Test

`tests/verify/test_false_violations.py`, and `tests/checker/test_verdict_limits.py` on a real job.
