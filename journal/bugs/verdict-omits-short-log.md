# The verdict did not name a truncated log

## Found by

The independent review of the fixes.

## Symptom

A finished job whose history log was cut afterwards got violations that did not name the cut.

## Cause

`verify` reads what a short log still has, and did not compare it with `final-watermark.json`.

## Fix

Every promise then has an omission that names the log. The violations stay, so the verdict is no more lenient.

## Test

`tests/verify/test_short_logs.py`.
