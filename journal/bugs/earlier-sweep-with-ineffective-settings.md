# A format 5 sweep with batteries and a central baseline was refused

Found by an independent test of upgrades with features in pairs.

## Symptom

The unchanged command exited with 2: "energy.deplete_batteries was true and is now absent". So did a variant that set a default optimiser over its base's factory.

## Cause

Format 6 refuses or resets those values, except under an earlier `runtime.reader_format`, or if the stored job has them. A sweep applied that kept value only after it had built its jobs, and passed its stored values only below format 4.

## Fix

A sweep builds its jobs under the format that began it, and the new rules apply from format 6 on.

## Test

`test_sweep_of_format_5_keeps_settings_that_now_have_no_effect` in `tests/experiment/test_kept_inputs.py`
