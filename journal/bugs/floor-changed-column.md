# The recall floor of a format 5 job moved to the relays' models

## Found by

An independent test of the fixes for upgrades.

## Symptom

A job with a `local_` target and a floor missed its target, but its fork and its own `scenario.toml` reached it at version 3. The result line showed only the relays' recall beside a target on the shared model.

## Cause

The floor followed the prefix of the target's metric, and the result line followed the summary's keys. Neither followed `runtime.learning_format`.

## Fix

The floor, the result line and the curve beside the floor follow that key. `final_class_recalls` stays with the relays' models, because the reports' tables take the worst species' name from them.

## Cost

One more key in such a job's summary.

## Test

`tests/experiment/test_learning_format.py`.
