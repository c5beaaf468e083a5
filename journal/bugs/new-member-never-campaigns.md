# A new replica never campaigned

## Found by

The seeded campaign, with seed 16000892, while the witnesses of [slow-satellites-miss-deadlines.md](slow-satellites-miss-deadlines.md) were developed.

## Symptom

The aggregator crashed a second after a change of replicas. A quorum was alive, but no term began until the job failed.

## Cause

A replica set its election timeout at a write or a heartbeat, and only if it had a record. These replicas had stored their first record with
a blob's last part, and got no further message.

## Fix

A part that completes a record sets the timeout too.

## Test

`test_new_member_campaigns_if_a_blob_part_is_its_last_message` in tests/protocol/test_impaired_satellites.py
