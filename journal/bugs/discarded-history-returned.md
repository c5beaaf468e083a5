# Parts of a discarded drain returned

## Symptom

An extension committed version 3 with its drain's weights, but at a later time. After one or two satellites' directories were rolled back, `recover` returned the drain's manifest with exit status 0, and a resume could restore it to `versions/`.
Separately, `payloads/` kept a payload that only the discarded drain had produced.

## Cause

The chain and the lists of discarded versions knew a version by its weights' digest. So an outdated disk counted as further proof of the discarded entry. The rewind deleted only the files that belong to a version.

## Fix

A version's identity covers its manifest, and the lists hold identities too. Among versions with equal weights, the chain prefers a committed one that is not listed. If two remain, as after an extension by format 6, it needs three disks or calls the version unconfirmed.
The repair of manifests had its own vote, which two outdated disks could win. It now asks the chain.

The rewind discards each payload that the replayed logs do not name. A defective result's row has another digest than its file, so a job with such a result keeps the files that no log names.

## Test

`tests/experiment/test_discarded_history.py`
