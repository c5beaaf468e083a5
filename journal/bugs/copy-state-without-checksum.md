# A checkpoint copy's state had no checksum

Found by a review of the checksums.

## Symptom

A flipped bit changed a covered length, a file's name or the tree's name, and the state was still accepted.

## Cause

Only the files inside it had checksums.

## Fix

The state has a CRC-32 of all fields. One of an earlier format has neither that nor a tree.

## Test

`test_no_flipped_bit_changes_a_saved_state` in `tests/experiment/test_record_copy.py`
