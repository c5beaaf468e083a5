# A layer that logs the time has every step repeated

## Found by

The case healthy_job_killed, on its rerun.

## Symptom

Its job was not killed, but no longer ended within 25 minutes. It had logged 182 steps after 18 minutes, where 120 are due.

## Cause

The search for a rare deadline repeats every step of a model whose code names a clock, even if no reading reaches a result.

## Fix

The names are now taken from each function without its logging statements (`learning/models/logging_statements.py`): calls such as `print`, `write` and `sleep` whose result is discarded,
the assignments of local variables that only those read, and blocks that are then empty. A layer's constructor is no part of a pass. Whatever is not recognized still has every step repeated, and
one step in 16 is repeated in any case, so the analysis decides only the cost and how early a clock is found.

Repeating only a sample would again miss a deadline that acts in one step. Readings of a `float` subclass that notes comparisons were rejected: the job's own pass would get another type, and native code reads it unobserved.

The review of this fix found that `_ = x.add_(noise)` counted as logging, so an unseeded generator in one step went unnoticed. A statement with an in-place call, by its name or by `out=` or `inplace=`, now counts for the result. That missed `_ = rng.shuffle(a)`, so every call with an argument now counts, except for a list of formatting and output functions.
The arguments of `write` and its like count too if a pass reads a stream, or if a function of that name in the user's code may modify an object. Cost: such layers run twice in each step.
A library's function of such a name, and a stream that is read only by iteration, are still left to the sample.

A layer that keeps a time in an attribute, as to limit the rate of its log, has changed its state, so each of its passes still runs twice.

## Test

`tests/learning/test_timestamped_steps.py`.
