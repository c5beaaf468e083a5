# An idle hour carried more than a training hour

## Symptom

Two relays with sleeping sensors reported 610 MB an hour.

## Cause

An overdue round's aggregator sent bulk rate tests for as long as the plan had contact, and each relay without a sensor caused a quorum write at every poll.

## Fix

See [the design](../idle-fleet.md).

## Test

`tests/protocol/test_idle_fleet.py`
