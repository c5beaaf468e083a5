# Switches that are off by default

None of these is a faster or safer way to run the same job. Each adds an output or changes the experiment.

| Key | Gain | Why it is off | When to turn it on |
|---|---|---|---|
| `record.payloads` | `checker/` recomputes each version from the payloads themselves. | A lab version would store 200 payloads of 216 kB, 43 MB, where a whole job now leaves 18 MB. `verify` audits every run from [linear checksums](merge.md) instead. | An audit, or a study of the updates |
| `record.tensorboard` | Curves while the job runs | It needs the `tensorboard` extra, and `metrics.csv` has the same numbers. | A long job |
| `links.always_connected` | The same job without gaps in coverage | It describes no real constellation. | A baseline for what the orbits cost |

[Slow links](slow-links.md) has `links.allow_insufficient_rate`, and [Batteries](batteries.md) has `energy.deplete_batteries`.
[Satellites as clients](satellite-clients.md) has `round.commit_deadline = false`.
