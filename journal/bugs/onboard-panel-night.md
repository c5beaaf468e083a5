# A panel on board had a night of ten hours

## Symptom

With `fleet.relay_site = "satellite"`, a battery that lasts 200 minutes without sunlight was discharged at 550 km, where an eclipse lasts at most 36.

## Cause

Every panel had the clear-sky irradiance of its relay's site, which on board is one nominal point on the ground. `plan` and the verdict shared that formula, so all three agreed.

## Fix

A panel on board gets the solar constant outside the Earth's cylindrical shadow, averaged over ten positions in each charge period. `run.json` has the element sets as `panel_orbits`, from which the verdict recomputes the eclipses. It judges the periods of earlier formats by their own formula. After a migration it has only bounds of each charge, because no record has the time of a battery's last stored level: the higher of both formulas for a join, and the lower for a discharge. So it can miss a violation there until both bounds have reached the capacity. A plan file has no orbits, so that combination is refused.

## Test

`tests/orbits/test_eclipse.py`, against the analytic duration of an eclipse
