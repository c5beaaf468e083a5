# An overdue round's upload waited for the gateway's poll

## Found by

A comparison of `plan` with random jobs, in a job whose first season starts after an hour.

## Symptom

Without a fault, the first commit missed rule 2 by 0.4 s. The upload had waited 6 s at its gateway.

## Cause

In a fleet of 16 or more relays, a gateway collects uploads at its polls. It skipped them only after a gap in coverage, which is one of several reasons for an overdue round.

## Fix

A gateway polls in every slot while the aggregator's last reply shows that the round is overdue and past its scheduled close.

## Cost

A slot for each upload of such a round, until the next version reaches the gateway.

## Test

`test_upload_for_an_overdue_round_waits_for_no_poll` in `tests/protocol/test_overdue_uploads.py`.
