# An extension kept a damaged version

## Found by

The independent test of the operator's tools.

## Symptom

With four bytes of a version overwritten, an extension exited with 1 if a later checkpoint existed, and repaired the file if none did.

## Cause

A replay compares only the versions after its checkpoint. The earlier ones were restored from the satellites only if they were absent.

## Fix

A version that differs from its manifest is restored like an absent one. Cost: a continuation hashes every stored version once. It was not timed.

That missed a manifest that is damaged in another field than its digest, which also made a replay diverge. Each continuation now reads the manifests on the disks once, and replaces
one that no disk has. An equal digest is not enough evidence: a deposed aggregator's version or a discarded drain's can have it too. So the replacement must be archived or on a quorum,
and the disks must have the reader's last version. A central job's manifests follow from the reader's log. The launcher repairs its own before it compares a worker's result.

## Test

`test_extension_restores_a_damaged_version_before_its_checkpoint` in `tests/experiment/test_continued_results.py`.
