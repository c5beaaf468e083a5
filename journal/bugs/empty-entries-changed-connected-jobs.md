# An empty field changed the histories of connected jobs

## Symptom

A connected job with lossy links had another history than before partial sums were added.

## Cause

The header gained `entries`. msgspec does not omit the defaults of an `array_like` struct here, so each header was one byte longer.

## Fix

`measure_message` does not count that byte.

## Test

None in the suite. A job of 12 versions with 2% loss has the same digest and the same client, fleet and link histories as at 132b8555.
