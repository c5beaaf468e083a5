# The damage matrix, and earlier releases' runs

## Problem

Single tests covered the nodes' disks and a few other files. Nothing had damaged every kind of file, or continued runs that the five releases' own commands had just written.

## Damage

`benchmarks/campaigns/damage_matrix.py` uses a job of 8 satellites and 2 relays, which has 28 kinds of file. A disk's regions are its roots and each value. Another file's are its start, middle and end, and three digits if it is text.
Each region gets a flipped bit, a truncation and EIO, and each file an older copy. `history` and `verify` then read the run. `recover` runs after the loss of one other holder and of two, and the job is continued without them. If the damaged file is a holder's disk, it continues without one.
The commands are forks of one process that has imported the simulator, which saves about half of the CPU time. The counts are those of commit 8970b986.

| Run | Cases | `recover`, one lost: right | Two lost: right, true error | Continued: right, true refusal, wrong error |
|---|---|---|---|---|
| Finished, then extended | 348 | 348 | 295, 53 | 305, 38, 5 |
| Interrupted, then replayed | 330 | 330 | 285, 45 | 296, 29, 5 |
| Interrupted, then a cold start | 330 | 330 | 285, 45 | 279, 47, 4 |

No command returned a wrong version. `recover` failed only if the damaged disk was a version's third lost copy, and no damaged disk refused a continuation.
Besides those 14 wrong errors, `verify` and `history` had 14, among their 2,016 outcomes. The causes were [a damaged line of the checksums](bugs/damaged-checksum-line-failed-resume.md), [a damaged summary](bugs/damaged-summary-counted-as-complete.md), which is still open, and [errors without the file's name](bugs/errors-omitted-the-damaged-file.md).

| Further cases | Count | Result |
|---|---|---|
| Those files again after the fixes, and a disk's index | 97 | Three refusals still take a flipped key of `inputs.json` for a changed setting. |
| A factory's snapshot and probes, and payloads | 24 | No wrong version. Two refusals for a damaged `snapshot/inputs.jsonl` do not name it. |
| A running job's disk: a root, the record, a version's entry, or an older copy. Two other holders are lost at the job's end, over 3W later. | 17 | `recover` returns every version. |

In 21 cases, `history` printed only the rows before the damage of an interrupted job's unsynced log, and exited with 0. A power loss leaves the same bytes, and an error would then make that history unreadable, so this stays. `verify` calls such a run `partial`.

## Earlier releases

`benchmarks/campaigns/earlier_releases.py` lets each release write a run. This release then gives its status, verifies it, exports its history and recovers it without two holders, before and after it resumes and extends it.

| Written by | Built-in model | A factory with BatchNorm, lossy links, moving sensors and crashes |
|---|---|---|
| Each of the five releases, finished and killed | 10 of 10 pass | 10 of 10 pass |
| Sweeps of releases 1 to 5, of 1, 3 and 5, of 2 and 4, and of 4 and 5, finished and killed | 6 of 6 pass | 4 of 4 pass |

Each release extends the sweep and adds a seed. The other sweeps were not run, for lack of time.
A job of format 1 that cdc722c has extended reads as `format 2` in `formulas`: its `run.json` no longer has the first format.

Release ce4b07bf refused the built-in model's sweeps that 5a3c2b2 had begun and a later release had extended, so two of those six were not killed. This release continues them.

## The manual of ce4b07bf

Its own tests of the guide's commands and of `examples/` pass on this release. So do the scenario and Python blocks of its reference, on a fleet of 6 relays.
A sweep and its reports gave 2,142 items under that release: functions, parameters, options, defaults, files, columns and typed JSON keys. This release has every one.
The guide's `watch` and `--cluster` commands work too, on one Dask worker with TLS. The Slurm script and the pretrained model were not run.
