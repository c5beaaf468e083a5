# `recover` took time quadratic in the number of versions

Found by an independent test of limits.

## Symptom

94 MB of disks took 142 s of CPU time.

## Cause

Each read opened the disk and decoded its whole index.

## Fix

`ClosedDisk` decodes the index once, and opens the file only for a key that it has.

## Test

`tests/verify/test_recovered_chain.py::test_index_is_decoded_once_for_all_versions`
