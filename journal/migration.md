# Earlier formats: migrate once

## Problem

Up to format 4, a stored job continued under the formulas of the release that began it. Three `former_*` settings and
`strategy.revision` selected branches in the contact plan, the data, the model, the codecs, the plug-ins, the merge and the stop rule.
Every change of a formula needed another branch, and format 5 changes several. The branches had had 14 bugs.

They also bought little. An exact resume needs a replay, so it needs the earlier *protocol* too, which no release kept. A run of
format 3 diverged at version 3 under format 4, and made a cold start anyway.

## Decision

A job is converted when it is first continued (`experiment/migration/`), and then makes a cold start. Only `verify/earlier_*.py` has earlier formulas.
[The manual](../docs/reference/earlier-formats.md) has the contract. The alternatives below were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Try a replay first? | No | A replay that happens to succeed makes the result depend on whether a formula was touched. One that fails costs the job's whole time again. |
| When? | At the first resume or extension | At the first read: `verify` and `report` would change published runs, and fail on a read-only archive. |
| The open round | Its sum is copied to today's word order. `verify` audits the original against the relays' checksums. | Closing it at the boundary with the earlier formulas: that version would break `commit_rule = "buffer"` and `"all"`. |
| A relay's payload | Encoded again, if it has no outcome yet. One with an outcome keeps the digest under which its relay asks. | Dropping it loses a training. A table from old digests to new words keeps the digest, but every aggregator must consult it for ever. Rewriting the history falsifies it. |
| Crash safety | Each disk changes in one commit, a converted value is recognised by its content, and `run.json` is written last. | A staged copy of all disks doubles the space of a large model's archive. |
| Changed defaults | Ordinary values of ordinary keys, in `kept-defaults.json` | Today's defaults would move the constellation in the middle of a job. |
| Inputs that later releases refuse | One setting, `runtime.strict_inputs`, which changes no formula | Refusing them: an input's hash is fixed, so the job could never continue. |
| Pooling | Only jobs with the same `formulas`, which includes the version of the boundary | Pooling all migrated jobs: one that changed at version 3 is not a replicate of one that changed at 38. |

The cost is that no earlier job continues exactly, and that a fork of one works only if none of its formulas has changed.
An extended sweep's seeds stay one setting only if their drains had the same length.

## Wrong guesses

Runs that the four releases really wrote found each of these. A current run with another `format_version` would have shown none.

- *The strategy's state only lacks scalars.* Revision 1 has no earlier buffers either, so a stale contribution was added to the wrong base:
  a `running_var` was off by 0.15. `verify` shared the conversion and agreed with it; the independent checker did not. The history is now rebuilt from the versions.
- *The contacts are the same.* Format 3 took each row of a plan for a pass, so W was 200 s instead of 400 s, and `always_connected` filled other gaps.
  `verify` reported correct transmissions as outside every contact. An interrupted job has no `contacts.csv` to keep, so that period is now named as not checked.
- *A relay's algorithm state is opaque bytes.* See [the bug](bugs/migrated-relay-state.md).
- *The model has the same tensors.* Formats 1 to 3 stored a float64 buffer as float32, so the job was refused as another model.

## Limit

Formats 1 to 3 have no flags for sentinels. A converted contribution counts as set where its base is, and the open round's where the latest version is.
One that was the first to set such an element [cannot be converted](bugs/migrated-sentinel.md).

## Measurements

Converting the disks of 200 relays and 80 satellites, with `examples/model.py` and 51 payloads of 156 KB, took 0.21 to 0.29 s for format 3.
Format 4, whose payloads stay, took 0.07 to 0.08 s. Each is of three runs on three cores.
A new `fedmuon` run of `tests/scenarios/tiny.toml` had format 4's digest after the branches were removed.

A campaign had the four releases write random runs, forks and sweeps with faults, plug-ins and BatchNorm, most of them killed. It read each,
and resumed or extended it twice, with further kills. Of the last 128 trials, two failed. One was [a false violation](bugs/gradient-before-late-cold-start.md).
The other was a late handoff in a run of format 3, which format 4's `verify` reports too.
