# A long job's memory grew with its wall time

## Symptom

With default settings, `long_job.toml` had a PSS of 1,780 MiB at version 500 and 2,120 MiB at version 2,000. Its hosts grew by 6 MB each, one after another.

## Cause

NumPy advises huge pages for a large array, and the advice outlives the array. Hosts inherited those nearly empty ranges, and khugepaged gave each its own full copy.
The follower also kept each step's records, which are in reference cycles, until one of its rare collections.

## Fix

`occupy_free_heap` withdraws the advice before the fork, and the follower collects and trims after each step. [Whole weeks](../whole-weeks.md) has the figures.

## Test

`learning/test_memory.py::test_children_inherit_no_advice_for_huge_pages_in_the_heap`. The follower's collection has no test; `benchmarks/growth_benchmark.py` shows it.
