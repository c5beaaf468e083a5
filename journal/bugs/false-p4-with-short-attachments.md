# A false violation of P4 if no attachment lasts for a step

## Found by

A review of the checker, with random sensor speeds and `mobility.mean_dwell_s = 10`.

## Symptom

Every sensor moves each 10 s for 5W, and a step takes 20 s. No relay can train, but `verify` reports a violation of rule 1.

## Cause

`list_empty_periods` counts an attached sensor as usable, however short its attachment is.

## Fix

Open, and not attempted. The cycle would have to ignore attachments that are shorter than one step of that sensor, and `run.json` does not record the step time of each sensor.

## Test

`tests/verify/test_known_verdict_errors.py::test_attachments_shorter_than_a_step_give_no_false_violation`, a strict expected failure.
