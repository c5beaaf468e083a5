# A cluster's connection changed the allocator of the user's program

Found by a review of the launcher.

## Symptom

After `run_sweep(cluster=...)`, all threads of the program shared one malloc arena.

## Cause

`SchedulerConnection` called `mallopt`, which cannot be undone.

## Fix

Only the command's `--cluster` option does. The manual tells a program to set `MALLOC_ARENA_MAX`.

## Test

`test_only_the_commands_threads_share_one_heap_that_is_trimmed` in `tests/cluster/test_transfers.py`
