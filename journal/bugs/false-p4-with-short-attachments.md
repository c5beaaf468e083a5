# A false violation of P4 with attachments shorter than a step

**Symptom.** Every sensor moved each 10 s, and a step took 20 s. No version could commit, and the verdict reported P4.

**Cause.** `verify` let any attachment permit a training.

**Fix.** A sensor is [usable](../sensor-availability.md) only if it stays for a training's first three exchanges.

**Test.** `test_attachments_shorter_than_a_step_give_no_false_violation` in `tests/verify/test_sensor_locations.py`.
