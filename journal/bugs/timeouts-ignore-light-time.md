# The timeouts ignored a plan file's light time

## Found by

The independent test of the core.

## Symptom

With `delay_s = 1` on the crosslinks and a slot of 20 ms, a job without faults had 14 takeovers and violated F1.

## Cause

`derive_timing` assumed 20 ms of light time for each hop.

## Fix

It uses the median light time of the plan's first crosslinks, if that is longer. The maximum would let one distant satellite slow every takeover. Such plans get longer timeouts.

## Test

tests/protocol/test_light_time.py.
