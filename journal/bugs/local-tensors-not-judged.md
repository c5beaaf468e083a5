# `verify` did not judge the relays' local tensors

Found by reading the manual's limits.

## Symptom

With `model.local`, corrupt, missing or swapped tensors in `audit/` passed, although each relay's model consists of them.

## Cause

No check read them.

## Fix

P2 requires intact tensors of exactly each version's relays, and compares each relay's last ones with its disk. A relay that crashed during the round may be absent, and one that ever crashed is not compared.

`recover` cannot rebuild them: no link carries them, which is the purpose of `model.local`, so no satellite has them.

## Test

`tests/verify/test_local_tensor_records.py`. The seeded trials now write them too, so their campaigns test for false violations.
