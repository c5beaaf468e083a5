# A dead host's refusals fenced its machine, or blocked its peers

## Found by

A review of the fix of [rejected connections](rejected-connection.md).

## Symptom

A healthy machine was fenced, and its nodes restarted with empty disks, if one of its hosts died during a slot that outlasted `runtime.hang_timeout_s`.
In a unit test, a host kept frames for a replaced or dead peer for ever, and so never answered the coordinator's commands.

## Cause

That fix stopped taking a refusal for an answer. The probes went to a host's listener, and the root replaces a dead host only between slots.
A peer's endpoint and the announcement of its change arrive on two connections, so a host could connect to the former endpoint after the announcement.

## Fix

The probes go to the agent's listener, which stays open and admits nobody after the root. A host remembers the dead peers, and drops a channel whose endpoint has been replaced.

## Test

`tests/cluster/test_rejected_connections.py`.
