# The watchdog did not see the steps on a job's other machines

## Found by

The independent review of the fixes.

## Symptom

A slot whose rounds kept only other machines busy counted as no progress, so after 600 s it would be killed again and again.

## Cause

The table of long-slot-taken-for-hang.md is in one machine's memory.

## Fix

A pool's heartbeat and an agent's reply to a probe carry the time of that machine's last step, and the root records each change as a step.

## Test

`tests/cluster/test_remote_steps.py`.
