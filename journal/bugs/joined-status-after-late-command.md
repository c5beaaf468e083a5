# A finished joined sweep was shown as interrupted

## Found by

Seed 44 of `joined_sweeps.py`.

## Symptom

A command joined after the sweep's end, and was killed. `status` then said `interrupted`, although every result and the table were there.

## Cause

`finished` needed a report in the current generation, and that command had begun another.

## Fix

A sweep is finished if no job is open and its last report follows its last result.

## Test

`test_finished_sweep_stays_finished_if_a_late_command_is_killed` in `tests/joining/test_commands.py`.
