# A brief outage discarded a joined command's finished results

## Found by

An independent test of joined sweeps.

## Symptom

With the study on the shared file system, an unmount at a job's end made the command exit with 2. A full output directory during the next job's fetch made it start again. Both deleted the local results.

## Cause

The check of the data files and the fetch were outside the outage's monitor.

## Fix

Ended tasks wait while a data file is absent, and one that failed meanwhile counts as interrupted. A fetch is repeated under the same lease. An error that names a local path is no outage.
A random schedule then found that an unmount during the first checks exited with 2. Once a command has opened the sweep, any error while that is absent is retried.

## Test

`test_result_waits_for_its_data_file` and `test_full_output_directory_only_delays_a_fetch` in `tests/joining/test_only_copy.py`.
