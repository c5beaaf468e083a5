# Concurrent renames in one mirror duplicate rows

## Found by

A review of the fix that applies a subprocess's renames to the user's files.

## Symptom

Three processes appended to one path and ran `mv` on it without a lock. They left 127 rows for 120 written, in one run. With `flock` the result was exact.

## Cause

Probably `apply_moves` copies the file when another job has already created the source's link again. That is not confirmed.

## Fix

Open; no fix was tried.

## Test

None, because no fixed ordering reproduces it yet.
