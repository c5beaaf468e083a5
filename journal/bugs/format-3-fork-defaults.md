# A job of format 3 lost the defaults that it had inherited

## Found by

The independent review of the fixes.

## Symptom

A run of format 2 set `first_node_longitude_deg = 30`, and release 8374605 forked it. That release could extend the fork,
but the fix in former-defaults-inferred.md refused it for `strategy.revision` and `mobility.max_distance_km`. A job that
8374605 had added to a sweep of format 1 also lost its optimiser once it was moved out of the sweep.

## Cause

Outside a sweep, only `revision = 1` together with a longitude of 0 showed former defaults, and never those of format 1.

## Fix

Unlimited moves, or a `[[before_fork]]` table, count as that longitude does. A job that also has every value of format 1
keeps those. An unchanged fork with another longitude and no mobility looks like a run that assigned `revision = 1`, so its
resume is refused until that key is set. Format 3 stores nothing that tells the two apart, and accepting both would silently
ignore a removed `revision = 1`. The changelog has the upgrade step.

## Test

tests/experiment/test_format_3_forks.py
