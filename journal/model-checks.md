# Checks of a user's model that judge results

## The problem

Three checks inspected code or invented values, and each failed on valid models.

| Check | Lines | Failure |
|---|---|---|
| A paused clock, an analysis of logging statements and a search of installed packages | 395 | It [broke valid code](bugs/paused-clock-breaks-valid-code.md) by replacing `time` and `datetime`. |
| A fingerprint from random parameters, with a limit on operations | 198 | An iteration in an installed package [never converged](bugs/fingerprint-never-converges.md), so the job hung. |
| A search of every object that a layer's class reaches | | It [refused DINOv2](bugs/unrelated-thread-state.md) after minutes. |

## Clocks

The first check is deleted. A layer that names a clock or a generator runs each pass twice, and every call of a plug-in or policy is repeated.
Names are read in the user's code, and one level into installed packages.

That has three costs.

- Two calls in a row are both before a deadline or both after it, so a deadline was no longer found, until [the trial round was repeated](bugs/deadlines-and-deep-generators.md).
- A layer that only logs the time runs twice: 64 passes for 32 steps, where fewer than 40 were needed.
- A generator two calls deep in a library was found only by the sample of one step in 16, until that change too.

## Stored logits

The evaluator computes each version's logits for the first and last test clips. It already evaluates that version on those clips, so no layer gets new values.
They form a batch of their own, because a layer may depend on the whole batch, and a load has only the two.

| Where to store them | Decision |
|---|---|
| In the version's file or manifest | Rejected without a trial: it changes digests and the bytes on the links. |
| One file for each version | Rejected without a trial: thousands of files, which forks, rewinds and transfers must each handle. |
| In the `Evaluation`, and written like `metrics.csv` | Chosen. Checkpoints already carry evaluations, and every continuation writes all rows again, so resumes, forks, extensions and clusters needed no code. |

A row has its version's digest, so it is never compared with a version that a rewind has replaced.
For `examples/model.py`, the pass takes 0.14 ms, and the evaluation of 1,800 clips 77 ms. 10,000 versions of 30 classes take 3.9 MB, and finding a row takes 7 ms.

The fingerprint allowed 1%. A fixed limit is too wide for a smooth model, and too narrow for one that quantises, where rounding can move a value by a whole step.
The limit is now 0.1%, as for the kernels. Beyond it, up to four passes with clips and tensors changed by 2e-5 measure the model's own sensitivity.
A constructed tie tests that. It was not tried on a second type of CPU.

A run of format 4 has no logits. Ignoring its fingerprint would let a set's order change its model silently, so it is compared with a new interpreter that has the job's hash seed.
On two busy cores the first load took 12 s, including both imports of PyTorch, and later ones 0.07 s. A changed library is no longer noticed in such a run until it has been continued.
