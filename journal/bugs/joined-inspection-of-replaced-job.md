# A command that joined an extension exited with 2

## Found by

Seed 113 of `joined_sweeps.py`.

## Symptom

It said that a job had no checkpoint and no disk with its last record. Another command had just published that job's extension.

## Cause

A starting command inspects the stored jobs without their leases. It read the summary of the former directory, and the disks of the new one.

## Fix

A refusal counts only if no stored job got a result meanwhile. Otherwise the command starts again.

## Test

`test_job_that_is_replaced_during_its_inspection_causes_no_refusal` in `tests/joining/test_commands.py`.
