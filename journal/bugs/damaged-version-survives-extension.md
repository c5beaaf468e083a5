# An extension kept a damaged version

## Found by

The independent test of the operator's tools.

## Symptom

With four bytes of a version overwritten, an extension exited with 1 if a later checkpoint existed, and repaired the file if none did.

## Cause

A replay compares only the versions after its checkpoint. The earlier ones were restored from the satellites only if they were absent.

## Fix

A version that differs from its manifest is restored like an absent one. Cost: a continuation hashes every stored version once. It was not timed.

Still open: a manifest that is damaged in another field than its digest. Finding that needs a comparison with the disks at every resume.

## Test

`test_extension_restores_a_damaged_version_before_its_checkpoint` in `tests/experiment/test_continued_results.py`.
