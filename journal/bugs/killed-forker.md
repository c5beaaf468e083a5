# A killed forker failed the job

## Found by

A suspicion from the independent tests of the commands, which had no script until this test.

## Symptom

A signal during start-up failed the job with advice to raise `ulimit -u`.

## Cause

Any absent child was taken for the process limit, also if its short-lived forker had been killed.

## Fix

If a forker ends abnormally, the absent children are forked again, for up to 5 attempts. The message then names that cause.

## Test

`tests/cli/test_start_up_signals.py`.
