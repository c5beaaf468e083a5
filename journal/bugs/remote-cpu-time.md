# `cpu_time_s` omitted other machines

## Found by

The manual's list of limits.

## Symptom

A spread job reported only the CPU time of its coordinator.

## Cause

The operating system adds only a process's children, and the times that hosts and pools report were used only for standing hosts.

## Fix

The summary adds those of a spread job's hosts, and of the rounds that other machines' pools return. A host's own time is still a sample,
because a standing host serves many jobs.

## Test

`tests/cluster/test_cpu_time.py`
