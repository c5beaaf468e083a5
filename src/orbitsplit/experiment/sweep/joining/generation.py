"""What the commands of a sweep must have in common. It changes only while none of them is live."""

import os
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import msgspec

from orbitsplit.backends.build_identity import SOURCE_DIGEST, describe_platform
from orbitsplit.errors import InputError
from orbitsplit.experiment.job.inputs import format_differences
from orbitsplit.experiment.job.output_directory import read_json, write_json
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.sweep_record import JobRecord, SweepRecord
from orbitsplit.records.files import sync_directory
from orbitsplit.records.layout import LEASE_DIRECTORY
from orbitsplit.records.machine import Platform
from orbitsplit.records.permissions import create_shared_directory
from orbitsplit.user_code.comparison import StoredFiles, read_stored_files
from orbitsplit.user_code.snapshot import LISTED, Snapshot

GENERATION_DIRECTORY = f"{LEASE_DIRECTORY}/generations"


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


def get_generation_path(sweep_directory: Path, generation_id: str) -> Path:
    return sweep_directory / GENERATION_DIRECTORY / f"{generation_id}.json"


def read_generation(sweep_directory: Path, generation_id: str) -> Generation:
    return read_json(get_generation_path(sweep_directory, generation_id), Generation)


def write_generation(sweep_directory: Path, generation: Generation) -> None:
    path = get_generation_path(sweep_directory, generation.generation_id)
    create_shared_directory(path.parent)
    sync_directory(path.parents[1])
    write_json(path, msgspec.to_builtins(generation))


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
            for difference in _list_changed_files(generation.snapshots[index], current, None):
                return f"in job {name}, {difference}"
    return None


def find_job_difference(record: SweepRecord, jobs: Sequence[ScheduledJob]) -> str | None:
    """Return how `jobs` differ from those of `record` in their number, settings or input files."""
    if len(record.jobs) != len(jobs):
        return f"it has {len(jobs)} jobs instead of {len(record.jobs)}"
    for (name, recorded), job in zip(record.jobs.items(), jobs, strict=True):
        if differences := format_differences(*map(_omit_runtime, (recorded.inputs, job.inputs))):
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
        for difference in _list_changed_files(pinned, current, inputs):
            raise InputError(
                f"job {job.name}: {difference} since the sweep's first command started. "
                "Restore it, or end the other commands first."
            )


def require_platform(platform: Platform | None, sweep_directory: Path) -> None:
    """Raise InputError if this machine would round differently, other than by its CPU's type."""
    if platform is None:
        return
    own = describe_platform(platform.instruction_set)
    if platform.instruction_set not in ("", own.instruction_set):
        raise InputError(
            f"cannot join {sweep_directory}: it is computed with the instruction set "
            f'"{platform.instruction_set}", and this machine has "{own.instruction_set}". For a mixed '
            "cluster, start a sweep with the runtime.instruction_set of its oldest machine."
        )
    if platform.libraries not in ("", own.libraries):
        raise InputError(
            f"cannot join {sweep_directory}: it is computed with {platform.libraries}, and this "
            f"command has {own.libraries}. Install those, or continue it without --join."
        )


def _omit_runtime(inputs: Mapping[str, str]) -> dict[str, str]:
    return {key: value for key, value in inputs.items() if not key.startswith("runtime.")}


def _list_changed_files(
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
