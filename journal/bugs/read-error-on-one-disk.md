# A read error on one node's disk failed the job, `recover` and `verify`

Found by an independent test of recovery, and a matrix of damaged files.

## Symptom

EIO on one sector failed the job, although the same sector was repaired if it read as zeros. One unreadable file stopped `recover`, `verify` and the saving of a verdict.

## Cause

Every `OSError` of a disk was a fatal error.

## Fix

A media error fails the value's checksum. A file without a readable root and index is a lost disk; the node renames it instead of emptying it, because the error may be temporary. Readers of a stopped job treat any error of the file as that disk's loss, and name it if copies are missing.

## Test

`tests/simulation/test_node_disk.py`, `tests/experiment/test_disk_damage.py` and `tests/experiment/test_mixed_records.py`
