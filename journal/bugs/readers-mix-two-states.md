# Readers of a live run mixed two of its states

## Found by

The independent test of the clients.

## Symptom

`report` failed with ENOENT while a resume began or a replay ended, and `verify` and `history` could too. A live report's figures and `measures.json` could end at different versions.

## Cause

A replay moves the logs and the disks between a reader's listing and its reads, and a resume deletes the figures that a report was about to embed. `metrics.csv` was read again at each use.

## Fix

A reader takes the results and the list of versions once, and repeats its work if the inodes or times of the moved entries have changed meanwhile. A report embeds its figures
from memory, and starts again once if a resume has deleted its temporary file. A lock was rejected, because a reader must neither delay a job nor need write access. The cost is one more read for a reader that a resume or the job's end overlaps.

## Test

`tests/experiment/test_live_readers.py`.
