# The independent campaign

The earlier campaigns used geography and faults that the protocol's authors chose. So
`checker/run_campaign.py` draws them from a seed, and both `verify` and the independent checker judge
each run. Campaign seeds 9100 to 9104 gave 35 runs on one machine, 10 of them with 200 relays. Five more
ran on three machines: a power loss, a destroyed machine, partitions above and below the hang timeout,
and a killed launcher. None lost or doubled a contribution, forked a version or missed P4.

| Disagreement | Cause | Decision |
|---|---|---|
| 3 of the first 7 runs had a contribution that was acknowledged, merged and later `superseded`. Only `verify` accepted them. | A relay with a rolled-back disk resends old work, and the record keeps one outcome for each relay. | A second outcome is allowed after the relay's crash, if it is not a different decision. The manual had promised exactly one. Repeating the acknowledgement would need every old outcome in the record. |
| A drain had 5,792 s between two versions, with 3W = 1,332 s. | Training had stopped, and the last relays had no coverage. `verify` ends P4 there. | The manual now says so. |
| The new check of exclusive species failed in a job of 6 versions: recall 0.02. | The region's relays were first merged in version 5. Run for longer, the same seed reached 0.68 at version 9. | The check was wrong. It now needs the region in 6 versions. |
| After each partition, the machine was absent from the next job. | Dask removed the worker after about 25 s, and the worker exited once the partition ended. | The manual now says to restart it. The running job kept its digest through a partition of 40 s. |

In 26 of the runs, 254 handoffs were in time and 99 were late: 88 because the aggregator's term had
started over no region, and 11 because of a fault or a cold start.
