# Without batteries, the sensors' costs omitted unfinished rounds

## Found by

A review of the fixes to the reported numbers.

## Symptom

A job that stopped during its first round had sent 0 bytes without batteries, and more with ample ones. Rounds that a relay's crash ended were missing too.
On lossy links, the busiest sensor had only its share of all repeats. A battery paid for gradients and front layers that were never sent.

## Cause

There were two counts. A relay logged a round's bytes when the round finished, and a battery paid for a whole step, and at step 0 for the front layers, when the step began.

## Fix

Bytes, energy and batteries all follow from the sensor's rows: `step_sent`, `step_applied`, `frames_repeated`, which every lossy job now logs, and the new
`activations_unsent`. Using the battery's former rule for all jobs would have been smaller, but it counts bytes that no link carried. A row for each transfer in the
relay's cell would also see partial messages, but a battery's charge must follow from its sensor's log, and a scheduled round has no transfers.

Cost: `uploaded_byte_counts` reads the sensors' logs at the job's end, and not only the relays'. A lossy link draws its repeats twice, and logs a row for each step that has one.

## Test

`tests/experiment/test_open_round_costs.py`
