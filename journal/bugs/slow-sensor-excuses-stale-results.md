# A slow sensor made every result stale, and F2 excused it

## Symptom

With a long `round.step_timeout_s`, a relay invited a sensor whose steps took several pass windows. Its results were stale, it was in few
versions or none, and the verdict kept F2, although the relay had fast sensors.

## Cause

The setting removed the limit on a training's duration. Both checkers took an attempt's duration from the relay's real trainings, and
did not count an attempt that was longer than the staleness limit. So the relay's own choice of sensors removed its bound.

## Fix

Whether an attempt counts now depends only on the fastest usable sensor and on the links' real delays. A slower real training prolongs
the attempt, up to the same limit. The setting raises a training's limit to what stays fresh, and so does a fleet whose fastest sensor
needs over 3W, which had no limit either.

Rejected: capping the real training at the protocol's own limit. A relay with long transfers could then still go stale unreported.

The expected failure that pinned this used a sensor of 400 s, with which the relay is in every third or fourth version. With 900 s a reservation still includes it. It now takes 1,500 s.

## Test

`tests/verify/test_usable_sensors.py`, `test_slow_trainings.py`, and `tests/protocol/test_stragglers.py`.
