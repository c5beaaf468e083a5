# A damaged list of discarded digests was skipped

Found by a review of `recover`.

## Symptom

With all five lists damaged, `recover` presented a discarded version from an outdated disk as committed.

## Cause

A list had no checksum, and one that could not be parsed counted as empty.

## Fix

Its last line is a checksum. If no list is intact, every version is treated as possibly discarded, and later lists keep that mark.

## Test

`test_damaged_lists_of_discarded_digests_confirm_nothing` in `tests/verify/test_recovered_chain.py`
