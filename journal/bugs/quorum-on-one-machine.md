# Losing one of three machines lost a committed version

## Found by

The independent test of the core (`three_replicas_on_one_machine`).

## Symptom

A spread job failed with "no satellite's disk holds an intact copy" after one machine was destroyed just after a commit, and so did its resume.

## Cause

A machine has up to two failure domains, and the placement assumed one replica in each. The aggregator and its successor are replicas whatever their domains, so one machine could hold a quorum. The checkpoint after the fault then made the loss permanent.

## Fix

If a loss that should be tolerated takes a quorum or all holders of a shard, the attempt ends in that slot, and the job replays from its last checkpoint on the other machines. That reproduces every version and acknowledgement, and costs the replay's time.

Rejected: counting copies by domain would make commits wait for four replicas in every job, spread or not, and a successor from another domain can be a worse pass.

A review killed one process during that replay. The replay diverged, and its cold start lacked the version, so the job failed as before. An unplanned fault during a spread job's replay now ends the attempt, and the replay starts again. A process that dies in five replays in succession fails the job, which keeps its disks and versions.

## Test

`tests/cluster/test_quorum_on_one_machine.py`. The original case now exits with 0; its script then fails, because the history no longer has the fault that it prints.
