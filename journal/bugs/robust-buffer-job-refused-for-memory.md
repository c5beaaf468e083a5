# A robust aggregation under `buffer` was refused for memory

## Found by

An independent test of the memory estimate, the memory watch and the disk forecast.

## Symptom

With 100 relays and a buffer of 5, a job that peaks at 516 MiB was said to need 1.4 GB.

## Cause

The estimate counted a kept payload for every relay.

## Fix

The memory and the disk share `count_kept_bytes`, which counts those of one round.

## Cost

None.

## Test

`tests/experiment/test_unreached_limits.py::test_robust_aggregation_keeps_only_the_payloads_of_one_buffer`
