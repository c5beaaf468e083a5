# A grant ignored the headers of the bundles ahead of it

## Symptom

In seed 3000000036, two relays missed rule 5 by ten minutes.

## Cause

A carrier granted six payloads for one station pass by their bytes alone. With a header for each bundle of 525 bytes, the last parts did not fit.

## Fix

`estimate_arrival_us` counts a header for each queued bundle, so the sixth relay takes another carrier.

## Test

`tests/seeded/test_campaign.py`, which runs that seed
