# A connection that was opened during a partition dropped its frames

## Found by

The independent review of the fixes.

## Symptom

Three workers could not reach each other for the first 20 s of a spread job, with a timeout of 60 s. The job then stood still at version 0.

## Cause

Without a route or a neighbour's address, a connection attempt fails within seconds. A host took that for a dead peer and dropped its frames, for which the peer then waited.
The root fenced a machine after one such attempt.

## Fix

A host keeps its frames and connects again, until the root declares the peer dead. The root tries until its timeout. A refusal stayed final,
which needed [another fix](rejected-connection.md).

## Test

`tests/cluster/test_short_partitions.py`, with injected errors. The partition itself was repeated in network namespaces.
