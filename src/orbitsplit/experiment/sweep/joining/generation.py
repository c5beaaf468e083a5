"""What the commands of a sweep must have in common. It changes only while none of them is live."""

import os
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from orbitsplit.backends.build_identity import SOURCE_DIGEST
from orbitsplit.errors import InputError
from orbitsplit.experiment.job.inputs import format_differences
from orbitsplit.experiment.store import Store
from orbitsplit.experiment.sweep.job_reuse import omit_runtime
from orbitsplit.experiment.sweep.log.encoding import decode_object
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.sweep_record import JobRecord, SweepRecord
from orbitsplit.records.machine import Platform
from orbitsplit.user_code.comparison import StoredFiles, read_stored_files
from orbitsplit.user_code.snapshot import LISTED, Snapshot


class Generation(SweepRecord):
    """The content of sweep.json under `--join`. Its jobs are in the order of the sweep's file."""

    generation_id: str = ""
    source_digest: str = ""  # of orbitsplit, with its executor of models
    snapshots: list[Snapshot] = msgspec.field(default_factory=list)
    snapshot_indices: dict[str, int] = msgspec.field(default_factory=dict)  # by the job's name


def create_generation(
    jobs: Sequence[ScheduledJob], format_version: int, platform: Platform | None
) -> Generation:
    snapshots = {job.snapshot.key: job.snapshot.get_current() for job in jobs if job.snapshot}
    keys = list(snapshots)
    return Generation(
        {job.name: JobRecord(job.settings, job.inputs) for job in jobs},
        format_version,
        platform,
        uuid.uuid4().hex,
        SOURCE_DIGEST,
        list(snapshots.values()),
        {job.name: keys.index(job.snapshot.key) for job in jobs if job.snapshot},
    )


def format_generation_key(generation_id: str) -> str:
    return f"generations/{generation_id or 'none'}"


def read_generation(store: Store, generation_id: str) -> Generation:
    key = format_generation_key(generation_id)
    return decode_object(store.read_object(key), Generation, key)


def find_difference(generation: Generation, jobs: Sequence[ScheduledJob]) -> str | None:
    """Return why a command with `jobs` cannot take part in `generation`."""
    if generation.source_digest != SOURCE_DIGEST:
        return "it runs another version of orbitsplit"
    if difference := find_job_difference(generation, jobs):
        return difference
    compared_indices = set()
    for name, job in zip(generation.jobs, jobs, strict=True):
        index = generation.snapshot_indices.get(name)
        if job.snapshot and index is not None and index not in compared_indices:
            compared_indices.add(index)
            current = job.snapshot.get_current()
            for difference in list_changed_files(generation.snapshots[index], current, None):
                return f"in job {name}, {difference}"
    return None


def find_job_difference(record: SweepRecord, jobs: Sequence[ScheduledJob]) -> str | None:
    """Return how `jobs` differ from those of `record` in their number, settings or input files."""
    if len(record.jobs) != len(jobs):
        return f"it has {len(jobs)} jobs instead of {len(record.jobs)}"
    for (name, recorded), job in zip(record.jobs.items(), jobs, strict=True):
        if differences := format_differences(*map(omit_runtime, (recorded.inputs, job.inputs))):
            return f"in job {name}, {differences}"
    return None


def require_pinned_files(generation: Generation, job: ScheduledJob) -> None:
    """Raise InputError if a file that the running job has opened is not the generation's.

    Only then is it known to matter: other files beside a study, such as logs, change all the time.
    """
    if job.snapshot:
        pinned = generation.snapshots[generation.snapshot_indices[job.name]]
        current = job.snapshot.get_current()
        inputs = read_stored_files(job.directory, {}).translate_inputs(current)
        for difference in list_changed_files(pinned, current, inputs):
            raise InputError(
                f"job {job.name}: {difference} since the sweep's first command started. "
                "Restore it, or end the other commands first."
            )


def list_changed_files(
    pinned: Snapshot, current: Snapshot, inputs: Mapping[str, str] | None
) -> Iterator[str]:
    """Compare the job's `inputs` or, before there are any, the files that its source names."""
    paths: Iterable[str] = current.quoted_files if inputs is None else inputs
    digests = {path: current.files[path].sha256 for path in paths if path in current.files}
    digests |= {path: LISTED for path, digest in (inputs or {}).items() if digest == LISTED}
    files = StoredFiles(Path(), {}, current, digests)
    for path, digest in files.translate_inputs(pinned).items():
        if digest == LISTED or path in pinned.omitted:
            continue
        if (entry := pinned.files.get(path)) and entry.sha256 != digest:
            yield f"the file {path} has changed"
        elif not entry and os.path.dirname(path) in pinned.directories:
            yield f"the file {path} is new"
    if any(files.list_differences(pinned)):
        yield "a file that a factory looks for is new or absent"
