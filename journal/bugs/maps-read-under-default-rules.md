# A report's maps ignored the job's reading

## Found by

An independent test of the changes to the readers.

## Symptom

With `runtime.strict_inputs = false` and a misspelt column in an OMM file, the job accepted the file, but the maps refused it and had no orbits.

## Cause

They read the elements under the default rules.

## Fix

They use the job's rules.

## Test

`tests/experiment/report/test_map_rules.py`.
