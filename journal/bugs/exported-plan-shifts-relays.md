# An exported plan gave each relay the contacts of another

## Found by

An independent test of input files.

## Symptom

With an ION or HDTN plan that was exported for a satellite aggregator and run with a ground core, relay N got the contacts of relay N + 5. A plan exported without stations shifted likewise, and an onboard plan could not use `ground.station_nodes`.

## Cause

Numbers were mapped by the job's tiers, and the file does not state its own. `station_nodes` required `relay_nodes`, which an onboard fleet refuses.

## Fix

The contacts show whether the five numbers after the stations are servers, which have no contact with a satellite. If they have no contact and both numberings fit, the plan is refused. So is one whose last relay is absent while its last station has a relay's rates. On board, `station_nodes` suffices.

## Test

`tests/contacts/test_stations.py`.
