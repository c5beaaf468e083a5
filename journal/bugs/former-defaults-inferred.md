# An earlier release's defaults were inferred from a job's values

## Found by

The independent test of the operator's tools, and the second independent test of the operator's tools.

## Symptom

An unchanged fork of a job that had been added to a sweep of format 1 switched from `fedmuon` to `adaptive`. Jobs added
to a sweep of format 1 or 2 judged their target on the validation split, and the sweep's earlier jobs on the test split.
A current run from whose scenario `first_node_longitude_deg = 0`, `max_distance_km = 40000` or `revision = 1` had been
removed was resumed with the removed value.

## Cause

Nothing recorded which defaults a job keeps. `read_former_defaults` guessed each from its value, and those of format 1
from the job's own format. The split was not among them.

## Fix

`scenario.toml` records them as `former_defaults`, which a fork takes from its source and a job from its sweep. The
split is one of them. A job of format 3 has no such record: it has the defaults of its sweep's format or, outside a
sweep, those of format 2 if it began with both `revision = 1` and a longitude of 0 (see also format-3-fork-defaults.md).
A fork of an added job may still assign other values than those of format 1. Cost: one more key in `scenario.toml`, only in jobs
that descend from format 1 or 2.

## Test

tests/experiment/test_former_defaults.py
