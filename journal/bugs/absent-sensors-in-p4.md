# P4 misjudged when a relay had no sensor

## Found by

The code review (`verify_trusts_idle_relays`), and the independent test of a study (`false_p4_with_depleted_and_crashed_sensors`).

## Symptom

With any duty cycle, `verify` passed a gap of 4W in which the relays invited no sensor. With one crashed sensor among depleted ones, it reported a violation although no relay could train.

## Cause

The run did not record when sensors sleep, so each attempt without a sensor excused W. Depletions and faults were judged separately, and each left one usable sensor.

## Fix

`run.json` has the duty cycles, and an attempt counts only until an attached sensor is awake for a whole training, including one that was never invited. A depletion counts
as an outage beside the faults. Runs that began before format 4 keep the W, because their schedule is not recorded.

The stricter check showed that a relay found a woken sensor only at its next poll, and so missed rule 1 by up to 1.2 s after all sensors had slept for 3W. It now tries again at the wake time.

Cost: three integers for each sensor in `run.json`, if any sleeps.

## Test

`tests/verify/test_sensor_availability.py`.
