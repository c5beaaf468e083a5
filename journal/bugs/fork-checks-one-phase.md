# A fork looked at only one phase of its settings

Found by an independent test of forks.

## Symptom

- A fork at version 1 of a fork at version 3, with the same change, still changed at version 3.
- A fork whose round costs more than a battery holds ended as `batteries_depleted`, where a new job is refused.

## Cause

The request was compared with the source's last phase, and looked like a plain copy. The check of the batteries used the first phase.

## Fix

A fork drops its source's later forks unless the scenario lists them. Each phase is checked against the batteries, unless `runtime.strict_inputs = false`, with which a stored fork continues.

## Test

`test_fork_of_a_fork_makes_the_same_change_at_an_earlier_version` and `test_fork_whose_round_exceeds_a_battery_is_refused` in `tests/experiment/test_fork.py`
