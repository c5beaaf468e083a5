# The drain ended during a training, or during a very slow upload

## Found by

The independent test of the core (`drain_discards_training`). The slow upload was a known issue.

## Symptom

A training that outlasted `stop.max_commit_gap_s` after the stop was recorded as lost, and P5 passed. On an uplink of under about 30 bit/s, the job ended before the upload did.

## Cause

The drain extended its timeout only by the planned contact for two uploads, counted from the stop. It ignored trainings, and the headers and repeats that take most of such a link.
`verify` accepted `job_ended` for any unsent work.

## Fix

At the timeout, a relay that still trains ends its round with the steps that it has completed, and submits them. The allowance of contact begins again when a relay's activity
changes, and when the aggregator has more of its upload than ever before. Both can happen only finitely often. `verify` reports a training that the job's end interrupted.

Rejected: waiting for the whole training, because one step on a slowed link can take years.

Cost: such a job drains longer, and has one more version.

## Test

`tests/simulation/test_drain_of_training.py`, `tests/simulation/test_slow_link_limits.py` and `tests/verify/test_interrupted_training.py`
