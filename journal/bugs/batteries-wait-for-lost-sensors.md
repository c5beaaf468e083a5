# A job with batteries waited for sensors that were lost for good

## Found by

The independent test of the operator's tools, as a lead.

## Symptom

With `energy.deplete_batteries` and one crash without an end, the job failed at `stop.max_commit_gap_s` after the last live battery was depleted.

## Cause

Training stopped only when every sensor with a clip was depleted. A lost sensor, or one behind a lost relay, never spends its charge.

## Fix

`simulation/depletion.py` also counts a sensor that a fault without an end has taken, and one that stays at such a relay. The coordinator finds the relay of a sensor that `move` faults have moved by replaying them on a copy of the schedule. No cost without batteries.

The first fix ended a job although a later `move` would have taken charged sensors from a lost relay to a live one. A review found that; the targets of a move that has yet to fire now count as moved. The second never counted a moved sensor as lost with its relay.

## Test

`tests/plugins/test_batteries.py::test_job_ends_when_the_last_live_sensor_is_depleted` and `test_job_ends_although_a_moved_sensor_is_at_a_lost_relay`.
