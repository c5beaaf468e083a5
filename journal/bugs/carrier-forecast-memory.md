# The carriers' forecast held every relay's contacts

## Found by

An independent test of the product's limits.

## Symptom

`plan` took 5.6 GB for tenfold.toml in rings.

## Cause

`list_cycles` merged up to three days of all ground contacts, and then selected five relays of each region.

## Fix

`list_ground_contacts` takes the nodes, and filters each hour's block. The forecast is unchanged.

## Cost

None. A job with 800 relays and 600 satellites now peaks at 540 MB, or 1.5 times its estimate. The blocks are still computed for all relays, because the routes need them.

## Test

`tests/experiment/test_unplanned_resources.py::test_memory_estimate_grows_with_the_carrier_forecast`
