# An old disk brought back a version that an extension had discarded

Found by an independent test of recovery.

## Symptom

A holder's directory was replaced by a copy from before an extension. The drain's version on it was never repaired, and `recover` returned its bytes with status 0.

## Cause

The holder and `recover` took any intact archive entry with the right number. A cold start could likewise adopt the old disk's record, whose term can be higher than the current one.

## Fix

`recover` and the cold start follow [the chain of parents](../valid-copies.md). Before a satellite boots, the coordinator deletes the discarded versions from its disk, and the protocol repairs them like lost ones.

## Test

`tests/experiment/test_outdated_disks.py` and `tests/verify/test_recovered_chain.py`
