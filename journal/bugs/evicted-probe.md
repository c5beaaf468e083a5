# A slow agent took a healthy machine for unreachable

## Found by

The review of [the probes for resets](reset-connection.md), with three agents' probes on real sockets. It was not seen in a job.

## Symptom

While the job made no progress, an agent that probed at a third of another's rate reported the third machine.

## Cause

An agent kept only its latest accepted probes. The closed ones of a faster agent evicted the open ones of a slower agent, which saw resets.

## Fix

An agent first discards the probes that their senders have closed.

## Test

`test_frequent_probes_of_one_agent_do_not_reset_those_of_another` in `tests/cluster/test_reset_connections.py`.
