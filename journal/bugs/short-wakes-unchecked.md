# `verify` skipped P4's rule 1 and F2's bound if sensors woke only briefly

## Found by

The independent review of the fixes.

## Symptom

Sensors were awake for 100 s of every 200 s, and a training took over 120 s. All three relays contributed to every version, but
`verify` said that rule 1 never applied. Relays that withheld their results for 5W passed.

## Cause

Since `run.json` records the duty cycles, every attempt began a period without a sensor, until one was awake for a whole training.
That included attempts with a result. Such a period suspends a relay's cycle, and begins its wait for inclusion again.

## Fix

An attempt that completes a step begins no such period.

## Test

`tests/verify/test_short_wakes.py`.
