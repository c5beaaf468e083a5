# The dentry cache made the memory watch stop a job

## Found by

An independent test of the memory estimate, the memory watch and the disk forecast.

## Symptom

In a cgroup v1 of 600 MiB, a job was restarted after another program had looked up many file names.

## Cause

In v1, `memory.stat` has no reclaimable slab, so it counted as used.

## Fix

The cgroup's kernel memory counts as free, less its processes' page tables and 512 KiB for each, and at most the machine's `SReclaimable`. All of it would be too much: a job of 180 processes had 85 MiB, of which 34 MiB were page tables.

## Cost

While the remainder exceeds an eighth of the free memory, each sample reads the status of the cgroup's processes.

## Test

`tests/test_kernel_limits.py::test_only_reclaimable_kernel_memory_counts_as_free_in_cgroup_v1`
