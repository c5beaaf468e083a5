# Other relays' prefetch requests delayed an overdue upload

## Found by

The random geometry 1000100303.

## Symptom

A job without faults missed rule 2 of P4 by 0.12 s.

## Cause

Six relays rose within 5 s and shared 2 kbit/s. Their upload requests took 1.8 s from the first relay's upload, and their prefetch requests 1 s.

## Fix

On a contended uplink, a relay with an overdue upload defers its prefetch request until W/8 after the rise. It does not if the upload is probably stale, or if the fetch would then leave under W/2 of the pass.

This is a margin, and no guarantee: the upload requests remain, so more relays on as small a budget can still cause a miss. A version can reach such a relay W/8 later.

## Test

The geometry in `tests/faults/test_geometries.py`.
