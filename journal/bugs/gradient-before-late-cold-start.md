# An unlogged gradient before a cold start was a violation

## Symptom

A killed job of format 4 was migrated, and `verify` reported that a relay "did not log" a scheduled gradient without a fault.

## Cause

The kill fell between the sensors' append and the relay's. `verify` excused that only for a cold start within W of the gradient,
but the clock jumps to its reserved time: here from 17 s to 1,351 s.

## Fix

A cold start counts from the last transmission before it.

## Test

`test_cold_start_excuses_only_the_gradients_of_its_interruption`
