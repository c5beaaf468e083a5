# Joined commands mishandled failed and edited jobs

## Found by

Reading the code. The campaign's jobs never fail, and have no factory.

| Symptom | Cause | Fix | Test in `tests/joining/test_commands.py` |
|---|---|---|---|
| Two commands published 41 results for two jobs in 45 s, and never ended. | A result without a saved verdict was claimed for its verification. That ran a failed job again, and each command repeated a verification that had failed on another. | A failure is final without a verdict, and a command remembers its own failed verification. | `test_job_that_has_no_verdict_is_not_verified_without_end` |
| A broken machine could fail every job while the others were busy. | Any second failure was final, and a command retried its own if no other had room. | It is final only on a command that has completed a job, or when all have tried. | `test_broken_machines_fail_no_job_while_a_working_one_is_busy` |
| `--use-snapshot` would have run the edited files if no job had ended. | It looked for stored files only in `jobs/`. | It also reads the published checkpoints. | `test_sigterm_publishes_a_checkpoint_from_which_any_command_continues` |
