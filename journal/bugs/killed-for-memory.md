# Admitted jobs were killed for memory

## Found by

Independent tests of the system's limits, in memory cgroups, with default options.

## Symptom

- 200 relays in 2 GiB, a data set of 1.4 GB in 3 GiB, and a sweep over six files of 500 MB in 2.5 GiB were killed, although each fits with fewer processes or in turn.
- A model of 157 million weights was killed five times instead of refused.
- A million sensors, 40 million held clips and a median of a wide model took 1.7 to 6 times what `plan` stated. A long job's verification was not counted.

## Cause

`plan` added the data set and the copied pages to the scheduler's estimate, so there were two estimates, and both lacked terms.
The check ran after the world was built. The fork server also kept two data sets while it read a third.

## Fix

One estimate with those terms, a check of the scenario before anything is loaded, and a watch of the real use ([memory-estimate.md](../memory-estimate.md)).
The cache drops its data sets before the next is read, if they exceed 5% of the available memory.

## Cost

A sample of the watch takes 1.1 ms, ten times a second, and more often near the limit. A check of a sweep's job costs the launcher 1.7 ms.
The checks of a sweep that alternates between two large data sets read them again.

## Test

`tests/experiment/test_unplanned_resources.py`, `test_memory_watch.py` and `tests/cluster/test_memory_shortage.py`.
