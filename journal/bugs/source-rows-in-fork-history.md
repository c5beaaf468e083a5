# An interrupted fork's history had its source's later rows

## Symptom

`mixed_faults.py --seed 5113 --workload batch_norm --case fork exact` killed a fork at version 4 during its replay. `history` then listed versions 5 to 8, with digests that the finished fork does not have.
The finished fork's history and versions were right.

## Cause

A fork starts with whole copies of its source's logs, and readers use those until the replay has caught up. `rewind.json` says where the shared past ends, but the export ignored it.

## Fix

The export omits the rows from that time on. The copies stay whole, because checkpoints refer to offsets in them.

## Test

`verify/test_fork_replay.py::test_history_of_a_replaying_fork_has_no_later_rows_of_its_source`
