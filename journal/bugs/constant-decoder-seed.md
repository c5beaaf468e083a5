# A random decoder gave every payload the same values

## Found by

The independent test of the clients.

## Symptom

Zero-mean noise in an update codec's `decode_tensor` was the same for every relay, round and seed, so it acted as a constant bias. Nothing was reported.

## Cause

The decoder's seed was 0, so that every node would decode a payload alike.

## Fix

The seed is the CRC-32 of the payload's body, which every node shares too. A job of formats 1 to 3 keeps 0, because its stored payloads have the checksums of that decoding.

## Test

`tests/plugins/test_random_decoder.py`.
