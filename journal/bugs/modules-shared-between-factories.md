# A factory imported another study's module

## Found by

The independent tests of the clients and of the cluster, and the code review.

## Symptom

With a `blocks.py` in two directories, a job, a fork or a worker trained the other one's model. `verify` of a sweep reported false violations of P2,
and `evaluate_run` used a module's former version.

## Cause

A factory's directory was appended to `sys.path`, behind the working directory and every earlier factory's, and its modules stayed in `sys.modules` under their plain names.

## Fix

Each factory's modules are read once, compiled from those bytes, and executed with their own `__import__`, `importlib.import_module` and `sys.path`. They are in `sys.modules`
only under names that derive from their content. A library that imports one by name, such as `pickle`, gets an alias for the duration of the call.

Swapping `sys.modules` around each call was rejected, because other threads would see it, and a lazy import in `forward` has no call around it. The first version broke
`site.addsitedir`, `sys.modules["name"]` and `pkgutil.get_data`, which now work. The prefixed name remains visible: `torch.serialization.add_safe_globals` needs the stored name.

## Test

`tests/scenario/test_user_modules.py`, the test of an edited module in `tests/experiment/test_recorded_code.py`, and `tests/cluster/test_sent_inputs.py`.
