# Damage to an idle satellite's disk was detected only at its next use

## Found by

A lead of the independent tests.

## Symptom

A satellite without a role never noticed the loss of its disk, and a replica did not notice a corrupt record until the next write.
Faults over 3W apart could therefore take effect together.

## Cause

Only archive holders read their disks periodically.

## Fix

Every satellite accesses its disk at each multiple of W, which costs one slot of all satellites in each W. A replica stores its
record again, and fetches a corrupt blob from the aggregator's memory. Restarting the replica was rejected, because three restarts
in one slot would lose the quorum.

## Test

`tests/simulation/test_idle_disks.py`.
