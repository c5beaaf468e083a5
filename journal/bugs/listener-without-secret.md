# A process without the secret computed a job's rounds

Found by an independent test of joined sweeps.

## Symptom

Another user's process took a dead pool's port, received the model, and changed the result under a clean verdict.

## Cause

Only the connecting end proved the secret. A host even sent its peer's ticket in plain text to whatever listened on that port.

## Fix

Every TCP connection begins with one mutual proof, `backends/cluster/handshake.py`. [The design](../mutual-handshake.md) has the options.

## Test

`tests/cluster/test_handshake.py`
