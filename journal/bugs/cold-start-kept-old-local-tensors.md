# The first version after a cold start had every relay's previous local tensors

## Symptom

After a resume with a cold start, `load_model(3, relay=R)` and that version's `local_` metrics used the tensors of version 2, for all relays, with exit 0. Training itself was right.

## Cause

A restarted relay reports its stored tensors once. The cold start publishes the latest version again, and that consumed the report before the open round committed.

## Fix

The report is kept until a later contribution of the relay is merged.

## Test

`test_cold_start_keeps_the_local_tensors_of_the_open_round` in `tests/plugins/test_local_tensors.py`.
