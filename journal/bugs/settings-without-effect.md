# Five settings were accepted without an effect

## Found by

The independent test of a study.

## Symptom

`start_utc` with a Walker constellation, `motion` with a contact plan, a move's `duration_s`, `zipf_exponent` with all clips, and a `world_seed`
whose positions, partition and phase are fixed. A grid over the last gave identical jobs.

## Cause

`scenario/exclusions.py` had no rule for them.

## Fix

They are refused. A stored job keeps such a value when it is resumed, forked or run from its `scenario.toml`. Resetting it instead would have changed
the partition that `zipf_exponent` draws, and so the job. With `species` or `dirichlet`, that key did change who holds a class, but made none rare.
`load_scenario` knows no directory, so it refuses a stored job's original file; `run_job` with that path continues it.

## Test

`tests/scenario/test_ineffective_settings.py`.
