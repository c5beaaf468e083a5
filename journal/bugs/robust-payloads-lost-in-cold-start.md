# A cold start could lose the payloads of a robust version

Found by reading the design of robust merges.

## Symptom

If the job was killed between a commit and its save, and then started cold, `verify` could not recompute that version. Ten jobs of 25 to 60 versions never reached the state, so the test constructs it.

## Cause

An aggregator that begins a write in the slot of the commit drops the payloads from its own record. The cold start adopted that record, the highest.

## Fix

The other replicas get that write only after the reader has saved the version, so their records still have the payloads. The cold start takes them from there.

## Test

`tests/experiment/test_mixed_records.py::test_robust_version_that_was_not_saved_keeps_its_payloads_in_a_cold_start`
