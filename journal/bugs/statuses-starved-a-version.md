# Statuses starved a version on a slow link

## Symptom

Seed 3000003220 missed P4's rule 4 without a fault.

## Cause

A carrier offered each new status to its neighbor, and the offers filled the link that the version needed. Each hop also waited for a tick.

## Fix

Offers take at most an eighth of a link, and a carrier forwards without waiting for a tick.

## Test

`tests/protocol/test_carriers.py`, which runs that seed
