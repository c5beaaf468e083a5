# A former holder left a checkpoint without its increments

## Found by

Seed 175 of `joined_sweeps.py`.

## Symptom

A `sweep` without `--join` exited with 1, for a missing file in `.orbitsplit-leases/`.

## Cause

A successor had deleted a paused holder's checkpoint. That holder woke during a transfer, and wrote one more update, which was the furthest.
A joined command tried the next checkpoint, but a plain one did not.

## Fix

No command takes a checkpoint that lacks an increment, and a holder whose files are gone starts a new copy.

## Test

`test_sigterm_publishes_a_checkpoint_from_which_any_command_continues` in `tests/joining/test_commands.py`.
