# Checksums that the writers compute

## Problem

A result from a worker or a joined command was checked by its lengths and some names, and a checkpoint's copy not at all. Independent tests changed one byte of a log, or truncated `metrics.csv`,
and the damaged file replaced a verified one. A hash that the sender takes from its disk would not have helped, because the damage was already there.

Logs, disks and checkpoints had CRCs, and a model has its digest. Sums, payloads, manifests, `run.json`, the CSV files and the summary had nothing.

## Options

Only the last was built and timed.

| Option | Why not |
|---|---|
| A checksum inside each file | It changes files that users read with other tools. It shows no absent file, and gives no list to compare for an incremental copy. |
| The files' hashes in the reader's log, or in the manifest | A sum's bytes depend on zlib's build, so the history would depend on the machine. `recover` could not rebuild the manifest. |
| One chain of hashes in each checkpoint | It cannot name the damaged file, and payloads belong to no version. |
| SHA-256 of each log in its host | It is work for every frame on the hot path, and a kill loses the hash's state. |
| The receiver checks every CRC itself | That is twice the work on the launcher, which is the narrowest machine, and a disk that was emptied looks valid. |
| A list that writers append to, and that the job completes | Chosen. |

## Design

`write_record` appends a line to `checksums.sha256`, syncs it, and writes the file. A version's three files share one append, and the model's line is its digest, which is known.
The CSV files have a running hash in memory. At its end the job reads every file once. It checks the lines, frames and extents, and hashes the logs and disks that have just passed.
The list then has every file, with the summary last, so a receiver only hashes. A continuation drops the lines of what it will change.

`RecordChecker` is the only judge: of the job's end, of each checkpoint that is loaded or packed, and of a result. A joined command checks the staged copy and not its source, and
copies again if only the copy is wrong.

Damage that the stored job already has must not refuse its extension for ever. So a result is refused only for a defect that the stored job lacks, which costs a check of the stored job only then.
The first draft had each attempt list the defects at its start instead, which reads the whole run at every move.

A job restores `run.json` from its memory, and raises a restart only for damage that an attempt can repair. It first truncates a log at its damaged frame, since a replay cannot read past one but completes a short log.

[The incremental copy](incremental-copy.md) checks each piece as it arrives, and gives the checker the digests of the whole files.

## The readers

Only the job and the transfers compared the checksums, so [commands believed damaged files](bugs/record-believed-without-checksum.md). `read_record` in `records/record_reader.py` is now the one reader of whole files, behind `Run` and `read_json`.
It accepts any listed digest of a path, because a kill can separate a line from its write. `verify` reads unchecked and names the changed files, so that it still reports what a changed version violates.

The launcher's files needed a checksum of their own. These options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Lines in `checksums.sha256` | A worker's list replaces the launcher's, and a worker has its own `scenario.toml`. |
| A second list | Settings and snapshots are copied file by file, from several sources. Each copy that missed the list would be a false alarm, and each write would be two. |
| The SHA-256 of the rest in the file's first line | Chosen. It is atomic with the file, and travels with it. A JSON reader sees one more key. |

A file whose header is removed counts as an earlier format's. The checksums find accidents, not forgeries.

## Cost

`benchmarks/scenarios/field.toml` with 40 versions and `--processes 1`: 158 s of CPU time, and 675 files of 64 MB, of which 7 MB are logs. These are CPU times of three calls each, with the files in the cache, on a loaded machine.

| Work | Cost |
|---|---|
| For each version: one hash of 146 KB and one synced append | 0.3 ms of CPU, and 0.9 ms of wall time in the median of 100 |
| The job's final check | 0.17 to 0.23 s, or 0.15% of the job |
| A receiver's check | 0.09 s; 0.03 s at ce4b07bf |
| Loading a checkpoint: all frames and versions before it | 0.08 s |

The hosts do no new work. No sweep's wall time was compared.

## What it does not cover

Artifacts have no checksum, nor do the summary and the CSV files of a job that is not complete. TensorBoard's events, and an earlier format's files without one, are hashed as the job finds them at its end.
A job with an unplanned fault or an earlier format's part cannot replay, so it completes with the damage marked in the list. That result replaces no intact copy.

## Wrong guesses

The checker reads the backup during a replay, as every reader does. A random schedule then truncated a new log of a worker's replay, and the job's failure was accepted as final. The receiver now checks that watermark too.

CRCs do not show the loss of whole frames. A schedule truncated `events.log` at a frame's end, the job appended to it, and the verdict had false violations. A writer already asks for the log's length
before each frame, so it now restores a shortened log with zeros, which fail their CRCs. A writer that had closed its log to save descriptors relies on the watermark instead.

A damaged input in `snapshot/files/` was published beside an intact checkpoint, and failed the job on the next machine too. Its name is its hash, so the copy now checks that.

A job whose local `inputs.json` was deleted stopped saving artifacts, but still published checkpoints, so its successor never wrote those artifacts again. A command now compares its settings' files before each checkpoint too.

## Random schedules

`joined_sweeps.py --storage` and `cluster_sweeps.py` found the last three, and three more bugs: an unmount during the checks, a read-only scratch directory, and a false `interrupted`.
After the last fix of each, 102 of 102 joined schedules and 23 of 24 Dask schedules ended like an undisturbed sweep. In the other, a worker's disk was read-only for seconds, and its job [failed without a try elsewhere](bugs/read-only-worker-fails-job.md).
