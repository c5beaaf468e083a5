# The live verdict missed damage to the migrated sum

## Found by

A review that listed the inputs of each result that the follower keeps.

## Symptom

If `migrated-sum.safetensors` was damaged after its segment's audit, `verify` reported a violation of P2, but the saved verdict had none.

## Cause

A kept audit was compared only with the digests of its files in `audit/`.

## Fix

The segment of the first version after a migration also depends on that file's digest.
`test_follower_finds_a_migrated_sum_that_was_damaged_later` fails without that.
