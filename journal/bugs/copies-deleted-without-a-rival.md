# Intact copies were deleted if the chain lacked their version

## Found by

A review of the code that clears outdated disks.

## Symptom

With no record on any disk, a cold start deleted every copy of each version whose manifest in `versions/` was damaged or absent.

## Cause

A version counted as discarded unless the chain contained it. The search for the chain ended at the highest record, or at the first later gap, so without a record the chain was empty. A chain that two outdated disks had won against one, without the reader's log, also deleted the true branch.

## Fix

The chain now names the versions that it contradicts: those that lost to a committed version with another digest, and their descendants. Only those are deleted. The search covers every archive entry, as that of `recover` does.

## Test

`test_version_without_a_manifest_or_a_record_keeps_its_copies` in `tests/experiment/test_outdated_disks.py`, and `test_only_a_committed_rival_deletes_a_branch` in `tests/verify/test_recovered_chain.py`
