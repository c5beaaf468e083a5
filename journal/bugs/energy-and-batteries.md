# The reported energy differed from what the batteries paid

## Found by

The independent test of a study, and a test of conservation.

## Symptom

A sensor spent 14.4 J of 10.8 J. Once duplicates were no longer counted, the total was still 12% to 30% below the batteries' charges.

## Cause

The estimate took the bytes of the relays' finished rounds, and divided them by the sensors' steps. A battery also pays for rounds that are open at the
stop, or that its sensor leaves.

## Fix

With batteries, the estimate applies their own rule to the sensors' rows, with the message sizes that `run.json` now has. A run that began under
an earlier release lacks those, and keeps the former estimate. A job without batteries did too, until [open-round-costs.md](open-round-costs.md).

## Test

`test_energy_is_what_the_batteries_paid` in `tests/experiment/test_conservation.py`.
