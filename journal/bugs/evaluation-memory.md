# Evaluation held several arrays of clips x classes

## Found by

An independent test of the product's limits.

## Symptom

With 1,000 classes and 60,000 test clips, a job took 2.1 GB, where `plan` stated 0.36.

## Cause

`compute_evaluation` kept the scores, their exponentials and their transpose in float64. `compute_own_metrics` did the same.

## Fix

Both go through the clips in blocks, and then through the classes one at a time. Only the softmax's two terms of each clip are kept.
The multi-label loss still takes one float64 array, because a sum by blocks would be rounded differently. Every metric has the same bits as before, on 30 sets of logits with ties and non-finite values.

## Cost

That job takes 0.66 GB, of which 0.48 are the batches' logits and their concatenation. For 30,000 clips of 500 classes, the metrics allocate 7 MB instead of 390, in 0.7 to 0.8 CPU seconds instead of 1.8 to 2.2.
For 3,000 clips of 30 classes, they take 8 to 10 ms instead of 6 to 7.

## Test

`tests/learning/test_metrics.py::test_evaluation_allocates_less_than_its_logits`
