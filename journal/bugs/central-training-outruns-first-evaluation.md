# Central training outran its first evaluation

## Symptom

Under load, `test_deadline_after_the_last_round_ends_the_job[central-not self.training]` failed once: a model whose evaluation changed after a deadline finished its job.

## Cause

Found by reading, and not reproduced. The final check compares with the evaluator's logits of version 0. Central training takes milliseconds a version, so that evaluation could itself follow the deadline.

## Fix

A central job with the user's code waits for the evaluation of version 0 before it trains. A fleet does not wait, so a deadline before its first evaluation can still go unnoticed.

## Test

That test, in `tests/plugins/test_rare_effects.py`.
