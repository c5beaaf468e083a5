# A saved verdict outlived a change of the code that judged it

## Found by

A code review.

## Symptom

After an upgrade that changed only a decoder or the merge, reports and sweeps reused `verdict.json`.

## Cause

Its digest covered the source of `verify/` alone.

## Fix

It covers the whole package, by the digest that the process computed at import. So any upgrade verifies a run again when its verdict is next needed.

## Test

`test_other_source_of_the_package_invalidates_the_saved_verdict`
