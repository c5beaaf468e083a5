# A suspended command's job wrote into another run

Found by an independent test of [the launcher's check of its output](launcher-writes-to-replaced-output.md).

## Symptom

After Ctrl-Z, a run was renamed and another took its path. That run's `metrics.csv` and `status.json` changed, while the command said that it was left unchanged.

## Cause

Ctrl-Z stops only the launcher, which was the only process that checked the path.

## Fix

The fork server compares the inode of each job's directory every 0.1 s, and kills a job whose path has another.

A job could still write during that interval. So each of its processes now has an audit hook, which compares the directory's inode before every call that opens, creates, renames or deletes a path in it. Only a replacement between that `stat` and the call itself escapes, which takes microseconds unless the process is descheduled there.

| Option | Why not |
|---|---|
| Paths relative to a descriptor, which would leave no interval | Every writer and library call takes a path, and standing hosts would need the descriptor too. Not built. |
| `/proc/PID/fd/N` as the directory | Every message would name that path, and programs that trace a job's files by path would lose them. Not built. |
| A check in each writer | A new writer would lack it. |

`benchmarks/scenarios/four_jobs.toml` with three versions raised about 450,000 audit events, nearly all from `id`, and 20,000 opens, in 116 s of CPU time. In a loop on a loaded core, the hook added 0.14 µs to an `id` and 5 µs to an open, which gives about 0.15% of that time.

## Test

`test_job_ends_without_its_suspended_launcher`, `test_job_writes_nothing_before_it_is_ended` and `test_guard_refuses_a_path_in_the_replacement` in `tests/experiment/test_replaced_output.py`
