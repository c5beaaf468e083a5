# A broken machine failed jobs that a healthy one never tried

## Found by

An independent test of joined sweeps.

## Symptom

Jobs failed for good if the healthy command paused for 10 s, or if two commands shared the broken machine.

## Cause

A silent command did not count as untried, and any earlier success let a command make a failure final.

## Fix

A failure is final once every command whose lease has not expired has tried the job. A job that fails by itself now runs once on each command, from its last checkpoint, instead of twice.

## Test

`test_failure_is_final_only_once_every_command_has_tried` in `tests/joining/test_fencing.py`.
