# An outdated reader's log outranked three disks

Found by an independent review of `recover`.

## Symptom

An extended run lost one disk and `history/`, and both were restored from a backup from before the extension. `recover` exited with 0, wrote the discarded version 5 as committed, and omitted versions 6 to 10.
With all disks outdated, it exited with 0 and five versions, although the log showed ten.

## Cause

A digest in the log decided between two branches before their disks were counted, and the log's later versions were not required.

## Fix

A branch on three disks outranks the log. Where they disagree, either can be the outdated one, so the disks' branch goes to `unconfirmed/`.
A version in the log that no disk holds is an error.

## Test

`test_outdated_reader_log_and_disk_replace_no_version_of_three_disks` and `test_last_versions_that_the_reader_saw_are_not_omitted_silently` in `tests/verify/test_recovered_chain.py`
