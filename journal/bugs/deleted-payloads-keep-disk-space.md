# Deleted payloads kept their disk space

## Found by

An independent test of the product's limits.

## Symptom

With a median or with carriers, a run directory reached 1.4 to 5 times the size that `plan` stated.

## Cause

A node's file never shrank while the job ran, so each satellite kept the size of the most payloads that it had ever held.
A former replica also kept its round's payloads until an announcement named a later version, which none did before version 32.

## Fix

A router's file is compacted after a deletion that leaves it three quarters free, by at least 1 MiB. That copies at most a third of what it frees. With a robust aggregation, every announcement names the version.

| Option | Why not |
|---|---|
| Truncate the file's free end | The record and the archive are often written after the payloads. |
| Punch holes | A deletion is not synced, so its blocks stay pinned, and a former replica has no further sync. |
| Compact at half free | An active replica's copies on write come near that. |
| Compact relays' files too | A relay needs the blocks again in its next round. |
| Keep fewer payloads on replicas or carriers | An acknowledged payload must survive two losses, and a carrier already deletes one that the next has stored. |

These options were reasoned about, and not built.

## Cost

The peak fell from 2,991 to 1,052 MB for 24 versions of a median, and from 540 to 234 MB for 40 versions with carriers. A robust job's announcements are a few bytes longer before version 32.
In two jobs of 60 versions with the mean, compaction took 0.1 and 0.2 of about 45 CPU seconds. A median with crashes and old disks kept its digests.
Of 44 seeds with a robust merge, 43 pass. 3240000101 ends before a relay's bound, as it did before.

## Test

`tests/simulation/test_node_disk.py::test_running_satellite_returns_the_space_of_deleted_payloads`, `tests/protocol/test_superseded_records.py`, and the two tests of disk space in `tests/experiment/test_unplanned_resources.py`
