# A downlink that ends early gave a false F1 violation

## Found by

The second independent test of the core (`false_f1_with_shorter_downlink`).

## Symptom

Every handoff was in time, but `verify` rejected the reported pass ends.

## Cause

The protocol's passes consist of uplinks, and `verify` compared them with downlinks.

## Fix

`verify` uses the uplinks.

## Test

`test_shorter_downlinks_keep_f1` in `tests/contacts/test_plan_passes.py`.
