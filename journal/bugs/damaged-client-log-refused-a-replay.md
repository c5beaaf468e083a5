# A damaged client log refused a replay, and an older clock failed an extension

Found by an independent test that damaged each file of a complete run in turn.

## Symptom

An extension exited with 2 if a relay's or the reader's log had a damaged frame, and with 1 if the reader's log was deleted. An interrupted job failed on the same damage.
An extension whose `clock.json` was older than its disks, and whose replay diverged, ended as failed.

## Cause

The check of the disks and the replay's list of outcomes read every row of those logs. `restore_clock` replaced only an unreadable clock.

## Fix

Both use the rows before the damage. The replay cuts the damaged logs as a cold start does, so they have a gap if it diverges. An intact run reads no more than before.
The lost rows could have shown that the disks are older than what clients saw, so a complete job's record must now also reach its last manifest.

`restore_clock` replaces any clock that is older than the final watermark. The new one requires the whole event log, so a cold start still refuses an older `events.log`.

## Test

`test_extension_completes_a_run_with_a_damaged_client_log`, `test_resume_replaces_a_damaged_client_log`, `test_damaged_client_logs_hide_no_older_disks_of_a_complete_run` and `test_extension_whose_replay_fails_leaves_a_run_with_an_older_clock_complete` in `tests/experiment/test_mixed_records.py`.
They replace the cases that required the refusal for those two logs.
