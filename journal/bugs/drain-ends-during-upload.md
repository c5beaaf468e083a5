# On orbits, the drain ended after 48 h although an upload was advancing

## Found by

The independent review of the fixes.

## Symptom

Without a fault, a relay with a slow uplink under one ring of satellites had its contribution recorded as lost 48 h after the last
commit, and `verify` reported P5.

## Cause

Orbits have no last contact, so the drain had a fixed limit, which ignored the relay's contacts.

## Fix

The 48 h count from the relay's last usable contact. The drain still ends, because each contact counts towards the time for two
uploads and 3W. That total is now kept between checks, since computing it again in each hour takes quadratic time. The cost is a
longer drain for such a relay.

## Test

`tests/simulation/test_drain_on_orbits.py`.
