# Continuing a job is one decision

## Problem

Replay was exact, but six ways to continue a job each edited the directory as they went. An extended sweep of
another build deleted its finished versions, a refused extension left a finished run `failed`, a changed frozen
layer overwrote a committed version, and a higher target with a lower limit was reported as reached.

## Decision

`experiment/continuation/` reads the directory into a `StoredJob`. The pure `decide_continuation` returns an action or
a refusal, and only then does `apply_continuation` write. The model's comparison needs the user's code, so a task
makes it and the function is called again with the result, which can only turn an action into a refusal.

| Question | Options | Choice |
|---|---|---|
| Refusals that need the model | Write and roll back, or inspect first | Inspect first. A rollback needs its own recovery from a kill, and a sweep must refuse before any job starts. It costs one more world for each continued job. |
| The drain | Delete its versions and then the backup, or move them into the backup | Move them, so that one rename commits both. With two steps, a kill left disks that were ahead of `versions/`. |
| A sweep's job that this build cannot replay | Run it again, refuse, or make a cold start | The cold start of a single run. Running again was the loss, and a refusal would end every sweep at an upgrade. The summary lists the `resume`. |
| A sweep's incomplete job with other inputs | Refuse, delete, or move | Move to `superseded/`. Correcting a failed job is a documented use. |
| No checkpoint and no disks | Try the replay, or refuse | Refuse. Whether a replay succeeds is known only after the summary is gone. |
| Disks that lack what a client saw | Refuse every job, or only a complete one | Only a complete one. A job that failed from excess losses would otherwise block its whole sweep. |

## What a review of the first version found

The defaults of earlier releases were applied in three files, by three rules. They moved to one, which [the migration](migration.md) has since replaced.

- A sweep's revision was the highest of its jobs', so one added variant changed the default of the others.
  `sweep.json` now records which defaults the sweep has.
- An assigned `mobility.max_distance_km = 300` was silently replaced in an old run, and a fork of such a run could not
  be resumed without `--fork`.
- A `scenario.toml` of format 2 was not recognised as resolved, because it omits two optional keys of format 1. It ran
  with the new defaults. The tests had imitated that release by deleting keys from a current run; they now unpack
  directories that it wrote.
- A kill between the writes of `inputs.json` and `scenario.toml` left the former limit in the latter for good.
- A kill while a fork copied its source made the next command start a job that was never compared with the source.
- A complete job with outdated disks passed the inspection, although its cold start could only fail.

A wrong guess: that format 1 stops training at its final commit's time, so that an extension would take the final
version for the drain. Both releases stop one slot later.

## Tests

`tests/experiment/test_continuation_sequences.py` runs real commands from eight origins: a new run and sweep, and a
finished run, an interrupted run and a sweep of each format. An audit hook kills the job before its n-th rename or
deletion. An upgrade is a copy of the package that halves the training images, so it reproduces no trained version. The model
holds each kept version's content and inode, so it also detects a rewrite of equal bytes. It varies only
`stop.max_versions`, in one process, and does not drop unsynced writes.

## Limit

An accepted extension is not rolled back. If it then fails, as on a full disk, the job is `failed` with all its versions,
and only the raised limit continues it.
