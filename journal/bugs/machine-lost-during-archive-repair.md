# Losing one machine during an archive repair lost versions

## Found by

A review of `may_have_lost_all_copies`, then a spread job on three workers, of which one was killed.

## Symptom

A satellite restarted with an empty disk, and the machine of the shard's other two holders was lost during its repair. Versions 1 and 2 were then on no satellite's disk, and the job and `recover` failed.

## Cause

The check counted every live holder of the confirmed record, including one that had reported only a part of its shard. So the job was not replayed, and the checkpoint after the fault made the loss permanent.

## Fix

A holder counts only if it has reported every version of its shard that has left the record. Otherwise the job replays from its last checkpoint. The report can be outdated, which costs an unnecessary replay.

A first attempt to reproduce it had no slow link: the repair ended before any write named the new incarnation, and the check was already right for that.

## Test

`tests/cluster/test_loss_during_repair.py`.
