# Contributions that differ from PyTorch's by 1e-3 or more

## Found by

Earlier comparisons with independent oracles (two contributions, at up to 7e-4), and the independent test of the clients (one contribution at 0.75%, and two random models at 3% and 15% on one bias).

## Symptom

A tensor's change differs from plain PyTorch's by far more than float32 rounding, in a few rounds.

## Cause

Ties: rounding puts a value on the other side of a ReLU's threshold, or selects another maximum of a pooling window. The inputs of those five were not kept, so this is inferred from new cases.

1,581 random models, cuts and batch sizes, over half of them with one clip, each took a round of two steps. The reference was PyTorch in float64.

| Count | Result |
|---|---|
| 1,561 | Each tensor's change is within 5e-4, or 5 times the error of PyTorch's own float32. 43 of these ran without some kernels. |
| 6 | Errors of 0.2% to 1.1%. The reference itself reaches the same result, to a fifth of the error, when clips and weights move by a relative 1e-7 to 3e-6. |
| 3 | Errors of 0.1% to 0.2%. Such a move changes the reference by over twice as much. |
| 3 | Refused as `out_of_range`, rightly: the changes exceed 8, the limit at the 28 fixed-point bits of the comparison. |
| 8 | Refused, because PyTorch cannot differentiate their in-place operations. |

A later campaign met a difference of 15% on one bias again, in a model with three `InstanceNorm2d` layers and one clip. PyTorch's own float32 result moved by 15.2% too in 25 of 300 repetitions
with clips moved by a relative 1e-7, and came within 2% of ours. The same campaign found [an error in BatchNorm's statistics](repeated-step-updates-twice.md), which release 8374605 did not have.

Two other effects looked like errors in an earlier campaign. A buffer's change is rounded to 2^-20, which is 0.1% of a small one. A bias before BatchNorm has no true gradient, so its change is rounding noise alone.

## Each difference traced

Four differences of a later campaign were left untraced, and their seeds were lost. So 18,108 more models took the same comparison, 4,924 of them with one clip.
17,961 were within 1%, or 10 times the error of PyTorch's float32. PyTorch itself cannot train 124. For each of the other 23, the float64 reference
listed its decisions within 1e-5 of a tie, and repeated the round with each of them reversed.

| Count | Error in one tensor | Cause |
|---|---|---|
| 3 | 14%, 15%, 350% | Ours: [a frozen front was cached in other batches](frozen-front-cached-in-other-batches.md). They now differ as little as PyTorch's float32. |
| 3 | 1.6%, 2.1%, 15% | A tie. With that decision reversed, float64 is within 0.03% of our result. The 15% is one ReLU, at 2.5e-6 of its tensor's root mean square. |
| 3 | 1.8%, 29%, 178% | A gradient that a later normalisation cancels. With clips moved by a relative 1e-7, PyTorch's float32 errs by up to 1.8%, 32% and 15%. The last normalises `x - x`, runs in PyTorch alone, and has a true change of 8e-14. |
| 12 | Refused as `out_of_range` | The change in float64 exceeds the range too |
| 2 | Refused as `out_of_range` | They normalise a constant, and PyTorch's float32 diverges too |

The wrong guess was that every such difference is a tie: a third of those in range were a defect. A perturbation alone would not have shown the 15% tie either.

## Fix

None is needed for ties. The check before a job now measures ties in the same way ([kernel-tolerance.md](kernel-tolerance.md)).

## Test

`test_a_step_equals_autograd_and_ignores_the_division_into_buffers` in `tests/learning/test_generated_models.py`.
