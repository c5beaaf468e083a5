# An admission policy saw a codec's bound as the upload's size

## Found by

A check of the manual's limit on `count_bytes`.

## Symptom

`AdmissionRequest.byte_count` was the same for payloads of any size.

## Cause

The gateway took it from its budget, not from the request's header.

## Fix

It uses the header. `plan` and the pacing of downloads still use the bound, as the manual says: both precede the training that decides the size.
A bound 20 times too large changed one job's final recall from 0.825 to 0.800, with 110 versions in both. The reported bytes are the real ones.

The pacing is still open. With 30 relays and a shared uplink of 0.1 kbit/s, a bound 12 times too large gave 17.0 instead of 14.8 contributions a version; neither job violated a promise.
Two designs were rejected without being built. The sizes that a gateway has seen leave its first round, and so every later version, dependent on the bound. The size of a trial encoding is independent of it,
but can be far too small for a codec that keeps values by their magnitude. A contended link would then count as uncontended, and relays would upload without admission.

## Test

`tests/protocol/test_admission_sizes.py`. `tests/plugins/test_loose_codec_bound.py` shows the pacing, as an expected failure.
