# F2 passed jobs in which relays starved

## Found by

A review of the verdict against the promises.

## Symptom

The verdict kept F2, or called it `partial`, although a relay that could train was in no version:

- under `first_come` or a user's admission policy, where the study's baseline leaves out 22 relays;
- if each of its attempts took longer than (`max_staleness_versions` + 1) x W;
- with carriers and `runtime.strict_inputs = false`;
- with carriers, after one invalid result at any time.

## Cause

Each was an allowance for what the default protocol does not control. The promise has none of them.

## Fix

In both checkers, every policy has the bound, and `strict_inputs` has no effect on it. A wait also ends after eight attempts of any length. An invalid result only starts the wait again.
So a baseline that starves relays beyond the bound now ends with a violation.
That alone did not change the study's verdict, as an independent review found: its jobs stop after 17 versions, and the bound is at least 48. Under any policy but the default, a relay in no version now makes F2 `partial`, as it does with carriers.

## Test

`tests/verify/test_inclusion_waits.py` and `tests/cli/test_left_out_relays.py`
