# The choice of a rare branch crossed a named cut unnoticed

## Symptom

`forward` chose a gain, a head, a function or a tensor from the clips before the cut, as in `gain = 2 if x.max() > 100 else 1`, and returned `gain * self.head(self.front(x))`.
If no clip of the start-up check took that branch, the relay always used the choice for a batch of zeros, with exit status 0.

## Cause

The sensor compares its variables at the cut with those of the relay's pass on a placeholder. It compared only scalars in local variables that the bytecode loads after the call.
An operand to the left of the call is loaded before it. Modules, functions, tensors, closures and attributes were ignored.

## Fix

The variables of the call's statement that precede its expression are live too, and a value that is read from a tensor there is refused at once. All leaves are compared, with the scalars in their attributes and closures, and so are the modules' scalar attributes.
Liveness now follows jumps and stores, because a reused name of a random tensor would otherwise be refused.

Running the rest of `forward` on placeholders in both passes would need no bytecode. It was rejected, since each sensor would then repeat the side effects after the cut with false values.
A value that is nested more deeply, such as a list in a local object's attribute, is still compared only by the start-up check.

## Test

`test_choice_of_a_rare_branch_before_the_cut_ends_the_job`, `test_value_that_crosses_only_later_ends_the_job` and `test_variable_that_only_the_front_reads_does_not_cross` in `tests/learning/test_named_cuts.py`.
