# Tests failed when the job ended before their signal

## Found by

The test suite, at a load average above 100, and a review of the other tests that signal a job.

## Symptom

These failed now and then:

- `test_killed_pool_processes_change_no_result`
- `test_run_resumes_after_its_coordinator_or_fork_server_fails`
- `test_rerun_skips_finished_jobs_and_refuses_changed_settings`, whose launcher had exited with 0 before its kill
- `test_job_with_unplanned_fault_runs_again`
- `test_checkpoint_copy_continues_without_the_cluster`, whose output was not kept

## Cause

A job takes about a second. A test that was not scheduled for that long found no process to kill. The last test has this
race too, but it is not known to have been the cause.

`test_log_whose_sync_failed_is_repaired_by_a_resume` had a related one: while an earlier checkpoint was being synced, the job
could end, and no checkpoint received the injected error. A delay of 1.5 s in that sync reproduced it.

## Fix

`VersionGate` in `benchmarks/campaigns/version_gate.py` blocks a job before it publishes a version beyond a limit. The limit is ahead of the
awaited version, because otherwise every signal would hit an idle job. It can be set for one seed of a sweep, and it applies on Dask workers.
A blocked job saves no checkpoint, so `advance_until` raises the limit at intervals for a test that awaits one. The campaigns
`power_loss.py` and `disk_errors.py` use the gate too. The test of the failed sync awaits the pending checkpoint from version 2 on;
awaiting every checkpoint made it take 38 s. No limit, workload, seed or assertion changed.

A wrong guess for the last test: the launcher exits by itself once the scheduler has been killed. It does, but only after 30 s.
`Cluster.close` now kills the launchers first all the same.

`test_job_resumes_with_a_fenced_machine_and_a_root_that_lagged` once failed because a Dask worker had died. The cause was not found, and
eight repetitions passed. A failed test now shows the exit status and the log of a Dask process that exited other than by SIGKILL.
That later showed SIGHUP, probably sent because the worker was stopped when its process group was orphaned, so each Dask process now has its own session.

## Test

The tests that use the fixture `version_gate`. 23 of them, of sweeps and clusters, also passed with a delay of 6 s before their signals.
