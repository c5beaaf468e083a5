# Absent files in versions/ corrupted an extension

## Found by

The second independent test of the operator's tools.

## Symptom

With versions 1 to 9 deleted, an extension reported a false divergence and ended with another digest. Without `versions/`, it failed at every resume.

## Cause

The number of manifests stood for the last version's number.

## Fix

Versions are counted by number, with those that the reader logged. Absent files are recovered from the satellites' disks before the replay, which needs room for a
temporary copy of all versions. The replay computes any others, and compares them with the reader's digests.

## Test

The tests of absent versions and of a gap in `tests/experiment/test_continued_results.py`.
