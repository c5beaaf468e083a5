# Verifying a long job

## Problem

`verify` held every history row, contact and transmission of a run, and used one core. A week of the field job, about 1,260
versions, took 3.2 GB and minutes. That time began at the job's end, and `report` then verified again. The verdicts had to stay
as strict, also for histories that a broken protocol writes: a row about version 3 may be the last one in a log.

[architecture.md](../docs/reference/architecture.md#verification) describes the result.

## Options

| Option | Result |
|---|---|
| Windows of time, with open contributions carried forward | Rejected. A late row needs the state of its contribution, so nothing could be forgotten, and the windows would run in sequence. |
| Windows of base versions, after a pass that notes their byte ranges | Built. A window has all rows of its contributions, so the existing checks run on it almost unchanged. The logs are read twice. |
| Partitions by relay or sensor | Rejected. Sensors move between relays, every partition needs every manifest, and none is complete before the job ends. |
| Decoded columns in temporary files | Not built. It saves the second decoding, but takes more disk than the logs. |
| A follower whose state is the verdict of a prefix | Rejected. A late row reopens the prefix, and it would be a second implementation. |
| A follower that keeps the results of windows without a finding | Built. A result is used only if its inputs are unchanged, so a late row costs one window. |
| Those results on disk, for a resume | Not built. The run directory would hold a file that decides verdicts. After a resume the follower begins again, beside the job. |

The audit is sequential by nature, because the strategy has a state. The job therefore stores that state every 32 versions, 9 kB a
version. A segment starts from it, and counts only if the previous segment ends with the same state. A wrong state costs time, never a
verdict.

Contacts, trainings, availability and delays are needed by time and not by version. They go to temporary files in blocks by period, and a
period's deadlines load the blocks that overlap it.

## Measurements

CPU seconds on a busy machine, for 410 versions of the field job in format 4.

| `verify` | CPU | Peak memory |
|---|---|---|
| Whole history | 39 | 1,028 MiB |
| Windows, one process | 69 | 192 MiB |
| The same, with frames decoded in batches and rows as matrices | 41 | |
| Four readers | 49 | 364 MiB in all (PSS) |

`report` with a saved verdict fell from 62 s and 1,063 MiB to 24 s and 295 MiB, with an identical `measures.json`. The digest that shows
that the files are unchanged takes 1 s of that. The follower takes 2% of its job's CPU time.

A whole week took 485 MiB in `verify`, against 364 MiB for a third of it. Its follower had a PSS of 190 MiB at the last version, and a peak RSS of 490 MiB
for the passes at the end. On 4 busy cores those passes took 14 s and the report another 14, so the target of 15 s for both is missed there.

## Wrong guesses

- The second reading was expected to cost most. The cost was in objects: 170 ns a row to decode, 86 to group, and 60 for each field.
  Storing [steps as columns](log-compression.md#steps-as-columns) removed the objects.
- A report of 10,000 versions was expected to spend its time on the versions. It spent it on parsing the contacts cell by cell, and on drawing
  each as a vector shape. With both changed, a synthetic run without logs takes 47 s instead of 62, and the page has 7.3 MB instead of 10.2.
- One task for each log made 20,000 relays slow, because most of those logs have a few frames. Small logs now go to the readers in batches.

## Evidence that the verdicts are as strict

The old and the new code judged the same runs, the new one with its usual and with its smallest windows: 360 seeded trials, about 1,800 runs
of the tests, and about 400 trials with one of 25 mutations of the protocol. No verdict differed. Two messages did: which client is named for a version
without a manifest, and the hint that an equal payload is in another window. Of a sensor's late gradients in later windows, only the latest is
counted. `tests/verify/conftest.py` still judges each constructed run in the smallest windows too.

## Left

- Moves, manifests' headers and the report's series still grow with the run, the last by about 35 kB a version.
- With ground stations, the deadlines use all contacts and waits at once.
- A short job has few windows. For 20,000 relays and 2 versions, a quarter of the CPU time stays in the parent process, and only two readers judge windows.
