# Snapshots for `disk = "old"` copied the archive in each round

## Found by

Reading the code for costs that grow with a job.

## Symptom

With such a fault, a holder's cost for each round grew with its archive. Each checkpoint also held two copies of that archive in memory.

## Cause

A snapshot was a new copy of the whole disk, and a checkpoint read both snapshots completely.

## Fix

From 4 MiB on, the expired snapshot becomes the new one: only the values whose checksums differ are written. A checkpoint reads a snapshot key by key, and skips the archive, as it does on the disk.
An undo log was rejected, because an erased or restored disk would have to write to it too.

## Cost

Two syncs for each update, and a node keeps its last expired snapshot. An update still compares the two indices.

## Test

`tests/simulation/test_node_disk.py::test_snapshots_of_a_large_disk_read_only_its_changes`
