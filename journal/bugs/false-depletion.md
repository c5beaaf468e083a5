# A relay could excuse its own starvation by reporting depleted batteries

## Symptom

With a planted bug, a relay read every battery level as 0. It was in 2 of 25 versions, and both checkers accepted the job.
So they did when its sensors stopped with full batteries, and it was in no version.

## Cause

The batteries are part of the protocol, and the simulation learns of a depletion from the relay. That report
removes the sensor from the availability log, so the relay had no usable sensor and no deadline.
Format 4's `verify` read the sensor's own row, and so found the first bug but not the second.

## Fix

`verify` reports P4 and F2 unless the sensor's own history has the depletion, and its steps and messages have left
less than one round's cost. On a lossy link, the repeats of the declined round are in no log, so that cost allows as many
repeats of each frame as have a probability of 10^-12. The independent checker requires only the sensor's row.

## Test

`tests/verify/test_false_depletions.py`
