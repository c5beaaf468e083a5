# The drain counted contacts that never opened

## Found by

The independent test of the core (`drain_counts_failed_contacts`).

## Symptom

With a pass every two hours and `contact_failure_fraction = 0.5`, 2 of 33 jobs ended while a live relay had no outcome, which violates P5.

## Cause

The drain gave a relay a fixed amount of planned contact.

## Fix

It counts each contact until its real end. Such a job's drain can last longer.

## Test

`tests/simulation/test_drain_on_failed_contacts.py`. Both original seeds pass.
