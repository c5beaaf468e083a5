# The launcher held one copy of an input file for each worker

Found by an independent test of `--cluster`.

## Symptom

With a data file of 234 MiB and 6 workers, the launcher peaked at 1,508 MiB.

## Cause

A data file of up to 256 MiB, and a snapshot's file of any size, was one message. Each worker's thread read its own.

## Fix

Every input travels in blocks, straight to its path in the worker's session. The workers share 64 MiB equally, so a silent one blocks no other. The same case peaks at 172 MiB.

## Cost

A job with input files makes one more call, and a worker's first job two more for each file. Their time was not measured.

## Test

`tests/cluster/test_sent_inputs.py::test_blocks_of_all_workers_fit_one_limit`
