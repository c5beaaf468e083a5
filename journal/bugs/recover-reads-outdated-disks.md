# `recover` reported success from a spread job's outdated disks

## Found by

The second independent test of the operator's tools.

## Symptom

A job that was interrupted at version 20 gave "Recovered 9 versions", or seemed to have lost version 0.

## Cause

While the disks are on the machines, `nodes/` holds them as of the last cold start. `recover` ignored `cluster-agents.json`.

## Fix

It writes what those disks hold, and then fails with the place of the current ones and the command that collects them.

## Test

`test_recover_reports_disks_that_are_on_a_cluster` in `tests/verify/test_recoverable_copies.py`.
