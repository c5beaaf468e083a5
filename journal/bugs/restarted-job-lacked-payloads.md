# A corrected job with `record.payloads` failed on every joined command

## Found by

An independent test of joined sweeps.

## Symptom

A job had failed, and its settings were changed. The new attempt finished, but was refused with "its result lacks an intact payloads/...". No release had this.

## Cause

The check of a result required every payload of the stored job. A new start moves those to `superseded/N`, or deletes them if no version was trained. With `--cluster` the launcher does that before the job leaves, so only `--join` showed it.

## Fix

Payloads that the result has superseded are not required, nor those of a job without a trained version. The result's own payloads are still checked against its checksums.

## Test

`test_changed_job_need_not_have_its_former_payloads` in `tests/joining/test_only_copy.py`.
