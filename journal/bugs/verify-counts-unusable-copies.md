# `verify` counted copies that `recover` cannot use

## Found by

The independent test of the core, and the second independent test of the core.

## Symptom

With one version's manifest damaged on every disk, `recover` failed and `verify` reported P3 as kept. Equal versions also counted
each other's copies.

## Cause

`verify` looked only for a blob with the digest of the weights, on the final disks and in their logs. `recover` also needs the
version's entry and manifest, or the newest record.

## Fix

`verify/disk_contents.py` decodes entries and records without the protocol's code, and compares them with `versions/`. The logs
hold no entries, so the check during the run requires the two blobs, and can still count a retired replica's.

The comparison showed two faults of `recover`: it ignored a record whose sum was corrupt, and it ended without an error if only
the last version was lost.

## Test

`tests/verify/test_recoverable_copies.py`.
