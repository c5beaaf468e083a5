# A connection that a firewall rejected dropped its frames

## Found by

`tests/cluster/test_rejected_connections.py`.

## Symptom

After three refused connection attempts, a live host received only the last two of five frames. A machine that refused every connection counted as reachable.

## Cause

A host took `ECONNREFUSED`, `EACCES` and `EPERM` for the death of its peer.

## Fix

A host keeps its frames and connects again, until the root declares the peer dead. An agent counts a refused probe as a failure, so a rejection that lasts for the timeout fences a machine.

A reset of an established connection needed [another fix](reset-connection.md), as did [refusals by a dead host](dead-host-probed.md). A refusal of the root's connection still fences the machine at once.

## Test

`tests/cluster/test_rejected_connections.py`, with injected errors. No real firewall was tried.
