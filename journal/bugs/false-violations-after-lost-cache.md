# Rows that a disk lost without a reboot were violations

## Found by

The test of the cluster under faults (journal/cluster-faults.md).

## Symptom

After unsynced writes were dropped while the kernel kept running, a cold start gave 119 violations for absent rows.

## Cause

Only a new boot id showed that written rows could be absent.

## Fix

A kill leaves at most an incomplete last frame. So a zeroed or otherwise damaged frame beyond the watermark now counts like a reboot.

A log that is merely shorter looks exactly as after a kill, and stays a violation. Excusing it would excuse every absent row after every kill. The independent checker still needs complete logs.

## Test

`tests/verify/test_false_violations.py`, with an expected failure for the shorter log.
