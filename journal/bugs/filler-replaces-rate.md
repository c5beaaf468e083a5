# A filler contact replaced the rate of a plan file

## Symptom

With `links.always_connected`, planned uplinks of 1,000 kbit/s ran at the 256 kbit/s of `[links]`, and fillers at the planned rate.

## Cause

Overlapping rows of a link were merged into one, with the first rate and the longest light time.

## Fix

A plan file's rows with another rate, or a light time of 50 ms or more, are subtracted from the filler. Its remaining parts adjoin them, and are indexed with them as one pass.
Other rows are merged as before, so jobs on orbits keep their digests. Such a union still has a light time of at least the filler's 10 ms.

## Test

`tests/contacts/test_sampled_rows.py`
