# The reader got a version that was on two disks

## Found by

The independent test of the core (`commit_seen_before_third_copy`), first in a campaign of random kills.

## Symptom

One kill of the aggregator during a commit gave a P3 violation. After a kill of the whole job at that moment, a published version was on two disks.

## Cause

The aggregator stores last, and counts its own copy in the same slot. A host sent the slot's report before it wrote the slot's stores.
Messages waited for the sync, but the reader takes versions from the report. `verify` excused a death within one slot of a commit, which hid some of it.

## Fix

A host syncs and logs the stores of each satellite that has an observation in the slot, and only then reports. That covers confirmed writes, new terms and changes
of replicas too. The other stores still follow the report, because a recorded payload must reach the observer before the relay's disk.
The single-process backend always synced first.

A host on another machine buffered the row that logs a copy. It now waits until the root has that row, so `verify` needs no excuse for an unplanned death.
It keeps the excuse for runs that began before format 4, whose hosts could lose such rows.

Cost: the clock waits for one sync at each write that the aggregator's own copy completes. On a cluster, each store of a blob takes a round trip to the root.
No simulated time or result changes.

## Test

`tests/simulation/test_report_order.py`. Its first scenario passed without the fix: two replicas at equal distance answered in one slot, which made three other copies.
