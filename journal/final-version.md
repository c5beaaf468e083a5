# Which version a job's results describe

## Problem

The `final_` fields described the last committed version. After the stop the fleet drains, and commits as many
versions as the relays' unfinished work needs. With slow sensors and `max_versions = 8`, the job ended at version 10
with macro recall 0.653, where version 8 had 0.576. So slower settings were given more training.

## Decision

A version belongs to the drain if it follows the target version or exceeds a limit. That depends only on the rows of
`metrics.csv` and `[stop]`, so it also applies to format 1, and a resumed job needs no record of it.

`Run.metrics` first ended at the final version, which would have corrected `run.metrics[-1]` in existing programs.
It broke the released `examples/study/summarize.py`, which indexes the rows by the manifests' count. So `Run.metrics`
keeps every row, and `Run.training_metrics` is new. `trained_clip_count` keeps its meaning too, since it measures the
work done.

Counting a lab job's uploads from its relays' logs takes 13 ms for 3 versions. A sweep's report would do that for one job
after another, so each job writes the counts into its summary.

A commit's time is the reader's `version_adopted` row. The manifest cannot hold it: its bytes are fixed before the
commit, and `recover` must reproduce them. When all relays lose their links from 1,000 to 8,000 s, the open round still
commits at 1,441 s, so the longest gap is 6,590 s, to the job's end. Between relays' receptions it would be 7,070 s.
