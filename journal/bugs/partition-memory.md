# The partition took up to 80 bytes for each held clip

## Found by

An independent test of the product's limits.

## Symptom

Jobs with a million sensors, or with 2,000 clips on each of 20,000 sensors over a season, took several times the memory that `plan` stated.

## Cause

Each stage made int64 arrays with a value for every held clip: the pools, the ranks, the holders, the times and the sort keys. So did the skew's summary, the relays' holdings and the inputs' digest.

## Fix

All of them work on blocks of 65,536 clips, in place. The random streams are read in the same order, so the clips and their times are unchanged, as compared on 11 scenarios.
Only `plan`'s `sensor_distance` is now summed by blocks, which can change its last digits.

## Cost

For 10 million clips with a season, the partition allocates 124 MB instead of 800, in 0.7 to 0.8 CPU seconds instead of 2.5 to 2.7. Its summary allocates 3 MB instead of 423.
A clip keeps 4 bytes, or 12 with a time. Writing the arrivals' record takes another 17 for a moment, and a sensor takes about 520. Those are left to the estimate.

## Test

`tests/data/test_partition.py::test_partition_and_its_summary_allocate_little_beyond_the_result`
