# Many fast sensors ended in `MemoryError`

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

A job with 600,000 sensors that move every second was admitted, and then ran out of memory.

## Cause

A block of attachments covers at least 300 s and has 40 bytes for each move. The memory estimate did not count these blocks.

## Fix

The estimate has eight blocks: four resident ones, and the temporary arrays of the next. A job that does not fit is refused, with
the size of the moves. Shorter blocks were rejected: each repeats every mobile sensor, and the cache would fill the disk instead.

A trace's estimate is limited to its own rows. Otherwise one that moves every sensor at time 0 would be extrapolated at that rate.

## Test

`tests/experiment/test_mobility_memory.py`.
