# A damaged sample rate exhausted the memory

## Found by

The second independent test of the clients.

## Symptom

One flipped bit in a WAV header ended the import with a `MemoryError`.

## Cause

The stated rate sized the filters, without a limit.

## Fix

A file above 4 MHz is skipped by name.

## Test

`test_damaged_sample_rate_is_named` in `tests/data/test_surveys.py`.
