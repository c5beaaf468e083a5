# State that changed after the check made results depend on the placement

## Found by

The project's manual, and the independent test of the clients (`late_model_state`).

## Symptom

A temperature in an attribute that was halved at step 12 gave other digests with `--processes` 1 and 4.

## Cause

State outside the `state_dict` was sought only in 8 steps before the job, and each process then carried its own.

## Fix

Each pass of the user's code starts from a snapshot of its attributes, containers, closures, class attributes and globals. While the carried state differs from that, the pass, backward too,
also runs on it, and a different result ends the job with the variable's name. A generator or an iterator cannot be restored, so any change of one ends the job.

One step in 16, chosen by its seed, runs twice in any case. That finds the clock, an unseeded generator and unwatched state, unless they act in only a few steps.

Only restoring the snapshot would give one digest, but not PyTorch's training. Ending the job at any change would refuse a cache for a new batch size. Exempting the attributes that every
pass overwrites would miss one that is read only after a warm-up.

Cost: a comparison before each pass, and two passes for layers that keep a temporary value in an attribute, as pruning and the hooked `spectral_norm` do. Four steps of small models
of that kind took two to four times as long (single runs on a busy machine). State in an installed package or in a TorchScript
module's containers is seen only by that repetition.

The first version watched only the stage's own modules. It missed a schedule kept on the outer model, or applied to a standard layer of the other half.
It also entered installed packages, and failed on SymPy's caches.

## Test

`test_late_state_ends_the_job_with_its_name`, `test_late_unseeded_generator_ends_the_job` and `test_late_cache_is_accepted` in `tests/learning/test_model_conditions.py`.
