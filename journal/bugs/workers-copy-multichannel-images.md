# Each standing worker copied a multi-channel data set

## Found by

A comparison of the memory estimate with a sweep's measured peak.

## Symptom

Three seeds on 16,000 images of 3 x 32 x 32 took 2,558 MiB on five cores, against 1.1 GB planned.

## Cause

The channels-last copy of the training images was computed on first use. A single job forks its workers after that, but standing hosts start before any job.

## Fix

The fork server computes the copy when it loads the data set, and the estimate counts it. The sweep now takes 1,271 MiB.

## Cost

The copy, of at most 256 MiB, now stays during the verification: 659 MiB instead of 566 for one such job in one process. A user's model that does not need it gets it too.

## Test

`tests/experiment/test_unplanned_resources.py::test_fork_server_holds_one_channels_last_copy_for_all_workers`.
