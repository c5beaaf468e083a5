# A relay that was too slow for one step gave a false violation of F2

## Found by

The independent test of the core.

## Symptom

Without a fault, one region with `sensor_kbit_s = 0.3` made the job exit with 1, although `plan` gave its relay no bound.

## Cause

The bound used the fleet's planned training or the relay's longest completed one, and this relay completed none before its work was stale.

## Fix

Every attempt counts, also one that ends without a step or in a crash. The simulator logs how long its timeouts and transfers explain, so idling gains a relay nothing.

P4's cycle had the same mistake: a job violated rule 2 while only a region with slow sensors had contact. The cycle is now no faster than the relay's fastest sensor allows.
A run that began without that time in `run.json` is still judged by the fleet's.

## Test

`tests/verify/test_slow_trainings.py`
