# The fork server was killed while it loaded a data set

## Found by

The campaign of random jobs under memory limits, seed 580.

## Symptom

Under 439 MiB, a job with 155 MiB of synthetic clips was admitted, and the kernel killed the fork server five times.

## Cause

The clips were held twice while they were standardised. The estimate counted that copy, but the refusal tolerates a quarter too much, and the watch cannot stop a load. The copy was also too small for float64, and the check before the load omitted the channels-last copy.

## Fix

Float32 clips in C order are standardised in place. The headers give the exact size of the other copies, and the data set gets no tolerance. The same command finishes with a peak of 379 MiB.

## Cost

A file that needs conversion is charged the buffers of eight threads, so on fewer cores it can be refused up to about 90 MiB early. That figure is computed, not measured.

## Test

`tests/experiment/test_unplanned_resources.py::test_predicted_size_is_the_peak_of_the_load` and `test_dataset_whose_load_exceeds_the_memory_is_refused`
