# A job was complete before its inputs and artifacts were stored

Found by independent tests that killed a launcher, or a machine that computed rounds.

## Symptom

A finished run had 21 of its 2,000 artifacts. Another lacked 200 of the 300 files that its rounds had read, so a later edit of one went unnoticed.

## Cause

The summary was written before the workspace's last save. A pool returned its results at once, but its files only through an outbox that the launcher collected periodically.

## Fix

The coordinator stores the workspace's files before the summary. A pool [sends its files ahead of its results](../files-with-results.md).

## Test

`tests/cluster/test_returned_files.py`; `test_artifacts_are_stored_before_the_summary` in `tests/user_code/test_artifacts.py`
