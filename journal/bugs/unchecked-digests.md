# Payloads and versions were used without a check of their digest

## Found by

The independent code review.

## Symptom

A payload with one flipped bit was committed if it arrived in one part. Only `verify` noticed, afterwards. With a
mutation of the transport, a relay adopted all-zero versions and logged the header's digest, so P1 passed.
A write to a shared memory file changed the version that relays trained on.

## Cause

Three hashes had been removed for speed. The aggregator hashed only joined parts. A relay relied on the link model,
which hashed a version before it left the gateway's process. A shared file travelled with its writer's digest, and was not sealed.

## Fix

The aggregator, the relay and the worker hash whatever they receive, and the link model's check is gone. Shared files are sealed,
and each process computes a file's digest itself, once. They are mapped privately, because Linux before 6.7 refuses
even a read-only shared mapping of a sealed file.

Dropping the payload at the aggregator is not enough: the gateway would repeat its own damaged copy. It therefore hashes
a complete copy when the aggregator reports missing bytes, and asks the relay if that differs.

The cost is one SHA-256 of a version for each relay and worker, and one of each payload at the aggregator. The weekly sweep shows no resolvable difference (docs/performance.md); large models were not timed.

## Test

`tests/faults/test_corrupted_messages.py`, `tests/records/test_blob_integrity.py` and `tests/simulation/test_version_digests.py`.
