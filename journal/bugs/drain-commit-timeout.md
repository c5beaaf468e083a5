# A long drain failed although no commit was due

## Found by

The second independent test of the core.

## Symptom

Without a fault, a job failed 31 s after it had acknowledged the contribution that its drain had waited for.

## Cause

The timeout ran from the last commit, and only an empty round at the moment of the check suspended it. A contribution, or any
write in progress, ended the job.

## Fix

In the drain, the timeout runs from the last moment at which the round was empty.

## Test

`test_drain_waits_while_a_repair_makes_progress` in `tests/simulation/test_drain.py`, whose repair outlasts the limit.
