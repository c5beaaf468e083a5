# An admission policy saw a codec's bound as the upload's size

## Found by

A check of the manual's limit on `count_bytes`.

## Symptom

`AdmissionRequest.byte_count` was the same for payloads of any size.

## Cause

The gateway took it from its budget, not from the request's header. The pacing of downloads, the test for a contended link and the forecast of closes used the bound too.
With 30 relays and a shared uplink of 0.1 kbit/s, a bound 12 times too large gave 17.0 instead of 14.8 contributions a version.

## Fix

The policy gets the header's size. The schedules precede the training that decides the size, so they use the payload size of a fixed sample: a dense, normal change
with a deviation of 1, far above a real one. A codec that keeps values by their magnitude therefore keeps all of them, and a contended link does not count as uncontended.
The size of a trial training's payload would have had that flaw. The sizes that a gateway has seen would have left its first round dependent on the bound.

A codec may raise an error for the sample, or exceed its bound with it. The job is then not refused, and is scheduled by the bound. `plan`, `run.json` and the drain's timeout keep the bound.

Cost: one more encoding and decoding at the start of a job with an update codec.

## Test

`tests/protocol/test_admission_sizes.py` and `tests/plugins/test_loose_codec_bound.py`.
