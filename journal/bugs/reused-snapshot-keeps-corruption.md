# A reused snapshot kept a corrupt value for good

## Found by

Reading `NodeDisk.update_copy`, and then a test that flips one bit in each snapshot.

## Symptom

A node that restarted with `disk = "old"` lacked a value, such as an archived version, whose copy in a snapshot had become corrupt many rounds earlier. Its own disk had held that value intact until the crash.
The checksum failed, so no wrong value was read. No version was lost in the test: such a restart counts as a lost disk, which the other holders cover.

## Cause

From 4 MiB on, [a snapshot is updated](old-disk-snapshots-quadratic.md) by the checksums in its index. Nothing read an unchanged value again, and no scrub covers a snapshot.

## Fix

The restart takes each corrupt value from the node's disk, if it has the same checksum there. A value that is corrupt in the snapshot and that the node changed in its last two rounds is still absent.
Reading every value at each update was rejected, because a round's cost would again grow with the archive.

## Cost

The restart reads the index of the disk that it replaces. A round costs nothing more.

## Test

`tests/simulation/test_node_disk.py::test_old_disk_does_not_inherit_the_corruption_of_a_reused_snapshot`
