# 200 random schedules of storage faults

## Question

Do joined and Dask sweeps end with an undisturbed sweep's digests, logs, metrics, snapshots and artifacts, through damaged bytes, second launchers, read-only directories and unmounts? [Earlier runs](record-checksums.md#random-schedules) had used the seeds with which bugs were found.

## Method

Both campaigns ran at 8970b986, three schedules at a time each, on five cores that also ran tests. They took about 40 minutes.

```sh
python benchmarks/campaigns/joined_sweeps.py --storage --first-seed 71000 --seeds 120 --parallel 3
python benchmarks/campaigns/cluster_sweeps.py --first-seed 72000 --seeds 80 --parallel 3
```

| Campaign | Passed | Damages | Second launchers | Read-only | Unmounts |
|---|---|---|---|---|---|
| Joined | 118 of 120 | 100 | 110 | 104 | 100 |
| Dask | 77 of 80 | 86 | 45 | 40 | None: it shares no file system |

Those are the faults that were drawn. One has no effect if, for example, no job is running then.

## Failures

| Seed | Result | Cause |
|---|---|---|
| 72000 | A log lacked three rows, under a clean verdict | [A checkpoint took its lengths from the disk](bugs/checkpoint-of-truncated-log.md) |
| 72024, 72053 | Jobs failed, and could be resumed | [A restarting worker got no chance](bugs/job-failed-while-worker-restarted.md) |
| 71029 | A command exited with 2 | [Its inspection found no files](bugs/joined-inspection-during-unmount.md) |
| 71074 | A job was still in `installing.*` | The campaign: it did not restart a killed last command if an earlier one had finished the sweep. It now does. |

Each of the five passed once after the fixes. A seed fixes the draws but not the timing, and the repetition of 72000 killed no worker, so the evidence for the fixes is their own tests. The other 195 were not repeated.
