# An idle connection stalled a spread job

## Found by

The independent test of durability.

## Symptom

Each idle connection to an agent's, host's or pool's listener delayed the root by 5 s.

## Cause

The listener completed one handshake before it accepted the next connection.

## Fix

`wire.iterate_roots` advances all handshakes without blocking. Threads were no option, because an agent forks afterwards.
A host tells the root's two connections apart by their order, and a lost packet could now complete the second first, so
they are sorted by arrival.

## Test

`test_idle_connections_stay_open_while_the_root_is_admitted` in `tests/cluster/test_access.py`.
