# A small buffer starved a later region

## Symptom

In seed 3000001939 a relay's outcome missed rule 5.

## Cause

The first region on each carrier's way filled its buffer every time. Within a region, the requests arrived one by one, and the first took the space.

## Fix

A buffer keeps space for the later regions whose relays were merged less recently (`custody/reservations.py`). It collects requests for a poll before it grants its last space to a relay that has been served.

## Test

`tests/protocol/test_carriers.py`, which runs that seed
