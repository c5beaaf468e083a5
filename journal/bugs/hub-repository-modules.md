# `torch.hub.load` failed, or used untracked modules

## Found by

The independent review of the fixes.

## Symptom

With a local repository whose `hubconf.py` imports one of the factory's modules, the factory failed with `list.remove(x): x not in list`. Otherwise the repository's modules were no inputs,
so `load_model` used an edited one without notice.

## Cause

`torch.hub` adds the repository to `sys.path` and removes it again. The private copies noticed such an entry only at their own next `import`, and then removed it at once.

## Fix

The import system's queries also take new entries into the private path. An entry leaves `sys.path` only when the factory's call ends, and leaves the private path if the library removes it earlier.

## Test

`test_module_of_a_hub_repository_loads_and_is_an_input` in `tests/experiment/test_factory_side_effects.py`.
