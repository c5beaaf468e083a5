# Central training outran its first evaluation

## Symptom

Under load, `test_deadline_after_the_last_round_ends_the_job[central-not self.training]` failed once: a model whose evaluation changed after a deadline finished its job.

## Cause

Found by reading, and not reproduced. The final check compares with the evaluator's logits of version 0. Central training takes milliseconds a version, so that evaluation could itself follow the deadline.

## Fix

At first a central job waited for the evaluation of version 0, which left a fleet open to the same race. Every job with a user's model now computes the logits of two clips before it starts, and the final check compares with those too.

The checks remain samples. Whether a program's result ever depends on a clock is undecidable, and running every pass twice would double each job's cost and still miss a deadline that lies between two pairs.

## Test

That test and `test_deadline_before_the_first_evaluation_ends_the_job`, in `tests/plugins/test_rare_effects.py`.
