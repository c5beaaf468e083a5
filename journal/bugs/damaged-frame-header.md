# Garbage over a last frame's header passed as an incomplete frame

## Found by

The independent review of the fixes.

## Symptom

The rows of a log's last synced frame were dropped without an error.

## Cause

A large length looks like a frame that a kill interrupted, and earlier releases' watermarks could divide a frame.

## Fix

A watermark now has its `format_version`, and from format 4 any invalid frame before it is an error. Elsewhere, a frame whose payload decodes
is whole, so its header is damaged. That left a complete run: garbage over both the header and the payload of a last frame looks like the incomplete
one that a killed host can leave. So a job now ends by writing `final-watermark.json`, and an invalid frame before its lengths is an error.
Runs that ended before format 4 have no such record.

## Test

`tests/records/test_damaged_headers.py`.
