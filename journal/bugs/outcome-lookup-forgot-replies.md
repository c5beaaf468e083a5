# The lookup of an outcome forgot its replies

Found by a seeded campaign of split cores.

## Symptom

After three losses had destroyed a version, a relay with an old disk got no outcome, and the drain failed.

## Cause

Each repeated query awaited all of the version's sources again. In a drifting core they are never all in reach at once.

## Fix

The replies accumulate.

## Test

`tests/protocol/test_split_core.py::test_relay_gets_an_outcome_from_a_destroyed_version`
