# A sweep completed a spread job, which still named the cluster's disks

## Found by

The independent test of the operator's tools (`sweep_keeps_cluster_files_of_spread_job`).

## Symptom

After a sweep on a cluster had completed a job whose spread extension was interrupted, `recover` exited with 1, and the sweep was refused without `--cluster`.

## Cause

The installation of a worker's result always kept `cluster-id` and `cluster-agents.json`, and only a single job's launcher removed them.

## Fix

A complete result makes both obsolete, in the installation's plan. The interrupted attempt's files stay in the workers' scratch directories.

## Test

`tests/cluster/test_sweep_after_spread_job.py`.
