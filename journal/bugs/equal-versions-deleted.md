# Satellites deleted every copy of versions with equal weights

## Found by

The independent test of the core.

## Symptom

With `training.fixed_point_bits = 3` and no fault, `recover` missed versions, and `verify` could pass.

## Cause

Equal versions share one blob. When its record dropped a version, a replica kept the blob only if its archive had that version's
number, not another number with the same digest.

## Fix

The holder keeps the set of digests that its disk's archive names, read at boot and extended at each store, and the replica
deletes none of them. A marker key for each blob was rejected, because older disks have none.

## Test

`tests/protocol/test_equal_versions.py`.
