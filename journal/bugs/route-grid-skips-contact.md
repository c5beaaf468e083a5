# The verdict's grid passed a late delivery

## Found by

Seeded trials that compare the checkers (3010000041 and 3510000155).

## Symptom

Only `checker/` reported rule 4. `verify` had D 116 s and 454 s later.

## Cause

It rounded each hop up to W/64, and started a relay's transfer only on that grid. A route that fitted its contacts by less was skipped.

## Fix

A relay's transfer can also start at the last moment at which it fits. The routes between routers are [searched in continuous time](../verdict-allowances.md#routes-without-a-grid), and an upload starts when it is ready.

## Test

`test_checkers_agree_if_a_route_of_several_hops_barely_fits` and `test_bounds_agree_with_the_checkers_search`
