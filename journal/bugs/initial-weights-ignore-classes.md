# Initial weights ignored their classes and preprocessing

## Symptom

A version was the initial weights for a data set that dropped the first species and added another. Every common species had another's output, so their recall fell from 0.67 to 0.005, without a message.
The clips were also standardised by the new data set's mean, and other spectrogram settings were accepted.

## Cause

A version's file holds only tensors. Its classes and preprocessing are in its run's `run.json`, which nothing read.

## Fix

| Option | Decision |
|---|---|
| Metadata in each version | It would also serve a copied file, but changes every digest and transfer size, and does nothing for stored runs. |
| `run.json` as a second input file | Continuing the source run can change that file, which would refuse a resume of this job. |
| Copy the facts into the scenario when it is loaded | Chosen. `[model.initial_origin]` reaches workers, forks and resumes as any setting does, and a user can write it for foreign weights. |

The table has the file's SHA-256, because a run's `scenario.toml` may be reused with other weights.

Shapes do not identify the tensors with a row for each class: a hidden layer may be as wide. So the last candidates are rotated by one row, layer by layer, until the logits rotate too.
That finds a linear layer, a convolution with BatchNorm, and weight normalisation. If it never happens, the job is refused.

A sweep's standing hosts share one standardised data set, so their key now includes the weights' mean and deviation.

[Class axes](../class-axes.md) has the later rule, and the case of a version that is copied out of its run.

## Test

`tests/learning/test_initial_weights.py`.
