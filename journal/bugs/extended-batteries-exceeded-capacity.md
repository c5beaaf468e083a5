# An extended format 3 job reported more energy than a battery holds

## Found by

The independent test of upgrades, then an extension of a run of release 8374605 at 30% loss.

## Symptom

The busiest sensor had 0.83 J of a 0.72 J battery. The batteries themselves were right.

## Cause

Without message sizes in `run.json`, readers share the relays' totals by steps. The totals now include repeated frames, so the sensor with the most steps, which had few repeats, got the mean.

## Fix

A continued job with batteries adds the sizes to its `run.json`, so readers charge each sensor as its battery does.

## Test

tests/experiment/test_former_batteries.py
