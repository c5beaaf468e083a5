# `watch` was blank or misleading for jobs on other machines

These showed in Chromium, with one sweep that was resumed, joined and run on a loopback cluster. Its jobs had local tensors and a validation split.

| Symptom | Cause | Fix |
|---|---|---|
| With `--join`, no job had a curve until it had ended. | A held job is on its command's local disk, and its published checkpoint is an archive. | A thread of the command appends the new rows of `metrics.csv` to a copy beside its heartbeat. |
| On a cluster, the page had no target, and drew the shared version's test recall whatever the target's metric. | The target was read from `run.json`, which arrives at the job's end. | Without that file, the settings and the columns of `metrics.csv` give it. |
| In a cluster's extension, the curves stayed at the earlier end. | The launcher discards a worker's metrics, so that its own records stay consistent. | It writes them to its cache directory. |
| A repeated sweep's jobs said "repeat the command" until their turn. | A job without a lock or a summary was `interrupted`, also in a live sweep. | It is `pending` there. |
| A joined job was `pending` for a moment after its end. | The journal has its result before `jobs/` does. | It is `publishing` while the result is staged. |
| A job was `finished` at the start of its extension. | `status.json` was the earlier attempt's. | Only a summary ends a job. |
| With `model.local`, the table's recall contradicted the curve. | It is the shared version's, and only the reports said so. | The live pages have a notice. |

For `--join`, reading the checkpoints was rejected: they are 45 s old, and each request would unpack them. So was a sample in `activity.json`,
which every command reads each second.

The tests are `cluster/test_watch.py`, `joining/test_progress.py` and `experiment/report/test_watch.py`.
