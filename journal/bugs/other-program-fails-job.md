# Another program's memory made the watch fail a job

## Found by

An independent test of the memory estimate, the memory watch and the disk forecast.

## Symptom

A job that held 7% of a cgroup's memory failed with `out of memory` when another program took the rest.

## Cause

The command's own share was the sum of its resident sets, which has mapped files, and counts a shared page once for each process.

## Fix

It is the sum of `Pss_Anon` and `Pss_Shmem`.

## Cost

They took 0.29 s to read for 180 processes. So they are read only in a shortage, only if no single process decides the question, and only until the sum reaches the threshold.

## Test

`tests/experiment/test_memory_watch.py::test_own_memory_excludes_the_page_cache_and_counts_each_page_once`
