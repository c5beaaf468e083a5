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

## Test

`tests/protocol/test_admission_sizes.py`
