# The scrub missed a corrupt index, and damage under cached pages

Found by an independent test of recovery, with a loop device for the page cache.

## Symptom

One flipped bit in a holder's index, or on the device under a cached page, was still there many scrub periods later. Two further losses then destroyed up to 32 versions. A copy that overwrote the file during a sync was not noticed either.

## Cause

The node looked its values up in the index in memory, and read them through the page cache, where constant use kept them. It took the file's modification time after its own write, which hid another program's.

## Fix

Once in each W, and at the job's end, a satellite drops its file's pages and checks both roots and the index. It writes damaged ones again. `verify` drops the pages too. After a sync, the node reads its root back. [The costs](../valid-copies.md#the-scrub) are in the design's entry.

## Test

`tests/simulation/test_node_disk.py` and `tests/experiment/test_outdated_disks.py::test_corrupt_index_is_repaired`
