# SIGTERM during an import ended a command with 1

## Found by

Seed 123 of `joined_sweeps.py`.

## Symptom

A traceback of `RuntimeError: Error calling __set_name__`, and the exit status of a violation.

## Cause

Python 3.11 wraps any exception from `__set_name__`, also the one that the signal's handler raises.

## Fix

An unexpected error that wraps an interruption exits with 130.

## Test

`test_signal_in_a_class_statement_is_an_interruption` in `tests/cli/test_termination.py`.
