# A worker's incomplete result replaced the launcher's versions

## Found by

The independent test of the cluster.

## Symptom

A worker lost its scratch files during an extension, and the launcher deleted 30 of its own 31 versions.

## Cause

A result, and likewise a checkpoint's copy, replaced the directory without any comparison.

## Fix

Both are staged and compared: every kept version must be there with the same manifest, and every model must match its digest. Otherwise the
attempt counts as lost. Filling the gaps from the launcher's copy was rejected, since the job had failed or been verified without them.
Kept versions are not rewritten, so the directory can no longer be invalidated first; a stored plan makes the installation repeatable instead.
The cost, not measured, is hashing the versions and one rename for each entry. A lost relay's log is not detected here; the verdict reports it.
A rewind for a changed input now also discards the copy, whose restoration would have deleted that rewind.

## Test

`tests/experiment/test_received_records.py`.
