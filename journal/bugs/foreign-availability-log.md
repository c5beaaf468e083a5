# Another job's availability log excused a delay

## Symptom

Relay 0 invited no sensor, which violates F2. With `links/availability.log` from a job in which that
relay's sensors were paused, both checkers passed the run. `verify` noticed only a longer file.

## Cause

No other record confirms that log.

## Fix

`summary.json` has the digest of the log's rows. Each checker computes it again, and ignores a log
that differs, so a delay that depends on it makes the promise `partial`. A job without a summary has
no `contacts.csv` either, so none of its delays is judged.

| Rejected | Reason |
|---|---|
| The latest version's digest in each row | The two jobs above can have equal versions. |
| A random identifier in `run.json` | A fork inherits it, and equal jobs would have different logs. |
| The digest of the file | Its bytes depend on when its writer restarted. |

A log that was replaced before a resume or an extension used to become part of the continued job.
`clock.json` now has its length and CRC-32, and a resume empties a log that differs
([the clock](../clock-describes-logs.md)).

## Test

`tests/verify/test_foreign_availability.py`, and `tests/experiment/test_mixed_records.py` for a resume.
