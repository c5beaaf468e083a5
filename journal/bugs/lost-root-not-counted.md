# `lost_machine_count` was 0 after the loss of a root

## Found by

A lead of the independent tests.

## Symptom

The summary of a job that had continued on another worker listed no lost machine.

## Cause

Only the executor's supervision counted. If the job's own call to the worker failed first, its attempt had ended by then.

## Fix

Each attempt records whether its machine was lost, and the executor counts them when the job leaves that worker.

## Test

`tests/cluster/test_lost_roots.py`.
