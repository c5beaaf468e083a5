# A private run of format 5 with a tied buffer could not be evaluated

## Found by

An independent test of upgrades and restores.

## Symptom

`evaluate` said that the factory "gives another model here than in the job", in format 5 too.

## Cause

Format 5 gave each name of the buffer its own noise. A job computes with the first name's value, but `load_state_dict` leaves the last one's.

## Fix

A load gives a tied buffer the value of its first name. `load_version` still returns both values as they are stored.

## Cost

None.

## Test

`tests/experiment/test_learning_format.py`.
