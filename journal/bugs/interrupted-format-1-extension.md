# An interrupted extension of format 1 could not be repeated

## Found by

The independent test of the operator's tools.

## Symptom

After Ctrl-C early in the extension of a run of format 1, the same command exited with 2: `mobility.max_distance_km was
300.0`.

## Cause

A continuation writes `inputs.json`, and then `scenario.toml`. For format 1 the recorded settings were always taken from
`scenario.toml`, but whether that lacked the move limit was taken from `inputs.json`.

## Fix

Once `inputs.json` has the current keys, its values are the recorded ones for format 1 too.

## Test

`test_extension_of_format_1_continues_after_only_its_inputs_were_written` in tests/experiment/test_former_defaults.py
