# A downlink that outlasted its uplink violated P4

## Found by

An independent test of plan files.

## Symptom

A job kept P4. With downlinks that opened 120 s before their uplinks, the same job missed rule 5 twelve times.

## Cause

Both checkers timed a fetch on the downlink alone, and an upload on the uplink alone, although the promises charge each transfer a round trip. The rules of connected jobs had the same mistake.

## Fix

A relay's link counts only while both directions are open. Links between carriers stay one-way.

## Test

`tests/verify/test_one_way_links.py`, which also plants a stall on such links.
