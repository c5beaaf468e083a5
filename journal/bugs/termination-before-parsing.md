# SIGTERM at a command's start gave exit status 1

## Symptom

In seed 52063 of `joined_sweeps.py`, a command got SIGTERM just after its start, printed a traceback and exited with 1. The other commands were not affected.

## Cause

`main` installs the handler that raises `TerminationRequest` before Typer builds the commands, but Typer catches a `KeyboardInterrupt` only afterwards.

## Fix

`main` catches it too, and exits with 130.

## Test

`cli/test_termination.py::test_signal_before_the_arguments_are_parsed_is_an_interruption`
