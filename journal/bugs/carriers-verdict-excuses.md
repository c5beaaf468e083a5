# With carriers, settings and unrelated faults excused any stall

## Symptom

With `links.contact_failure_fraction = 1e-9`, a slowed link, or a fault of any satellite that has crosslinks, a late outcome was only
`not checked`. A pause of one second of any server started every relay's bound again. A relay that began trainings without finishing one passed.

## Cause

The run did not record which contacts had failed, and the check did not know which route a payload had used. Each unknown became an excuse.

## Fix

The link model logs the failed contacts that nodes try, and the carriers' losses. `verify` traces the route from the transmissions.
[carried-verdict.md](../carried-verdict.md) has the options.

## Test

`tests/verify/test_carriers.py`: a planted stall under each of twelve conditions, with its control.
`tests/verify/test_carried_restarts.py` does the same for rules 1, 2 and 4, which dropped any cycle that a fault touched.
