# Settings and brief faults excused real stalls

**Symptom.** A commit gap or a starved relay passed with `links.loss_fraction = 1e-9`, after a
sensor's restart of 1 s, or with any `round.step_timeout_s`. P4 was reported falsely while every
sensor slept, and once a trace's file was removed.

**Cause.** `verify` inferred from settings and faults whether a relay might have been unable to train.

**Fix.** The simulation [logs when it could](../sensor-availability.md).

**Tests.** `tests/verify/test_planted_stalls.py` and `tests/verify/test_sensor_locations.py`.
