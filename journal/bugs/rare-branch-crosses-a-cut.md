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

A list, a tensor or an object in an attribute was still missed. The comparison now follows, to any depth, each attribute and global variable whose name the model's bytecode loads.
Comparing all of them would refuse a `forward` that only collects values for inspection, so the target of `x.append(y)` or `x[i] = y` does not count as loaded.

The pass on a placeholder also began with what the real pass had stored. It thus agreed with `if is_loud: self.gains = [2]`, and with whatever an omitted submodule had stored, while the relay had neither.
It now starts from the state before the real pass. An omitted submodule's attribute counts only if other code loads its name, since a layer may keep temporary values there.

Matching by name at first lost the scalars that only PyTorch loads, such as a `negative_slope` or `training` that a rare branch sets, and those with a computed name. They are compared again.

Names are matched without their receiver's type, so an unrelated load of the same name can refuse a valid cut. Objects of the standard library, except containers and namespaces, are not entered. Of an installed package's globals, those that a reachable function assigns with `global` are compared (`tests/learning/test_installed_layers.py`). Its containers are not, since they are usually caches that only the real pass fills.
A model that reads no tensor's value and draws from no Python generator is not compared at all, as before.

## Test

`test_choice_of_a_rare_branch_before_the_cut_ends_the_job`, `test_attribute_that_*`, `test_value_that_crosses_only_later_ends_the_job` and `test_variable_that_only_the_front_reads_does_not_cross` in `tests/learning/test_named_cuts.py`.

## Cost

Small ViT, ResNet and Wav2Vec2 models of `transformers` read no value, and run the same code as before. With an added `assert torch.isfinite(x).all()`, the same cuts pass as before: 12 of 12, 32 of 32 and 35 of 46.
The sensor's pass on 16 clips, averaged over the cuts, then takes 7.4, 28.8 and 9.1 ms instead of 5.7, 15.6 and 9.4 (CPU time, single runs on a busy machine).
