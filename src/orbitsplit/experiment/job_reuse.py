"""Identifies a sweep's jobs by their resolved settings, so that none is trained twice."""

import itertools
import shutil
from collections.abc import Mapping, Sequence
from pathlib import Path

from orbitsplit.errors import JobError
from orbitsplit.experiment.continuation.stored_job import read_stored_job
from orbitsplit.experiment.inputs import LIMIT_KEYS, describe_training
from orbitsplit.experiment.scheduler import ScheduledJob
from orbitsplit.records.files import sync_directory, sync_tree
from orbitsplit.records.layout import JOB_DIRECTORY
from orbitsplit.records.run import list_job_directories
from orbitsplit.scenario.opened_files import KEY_PREFIX

Identity = frozenset[tuple[str, str]]


def locate_stored_jobs(jobs: Sequence[ScheduledJob], sweep_directory: Path) -> None:
    """Give each new job the name and directory of a stored job with its settings, if there is one.

    The limits of `[stop]` may differ, since a job can be extended. It writes nothing.
    """
    if not (sweep_directory / JOB_DIRECTORY).is_dir():
        return
    names = {job.name for job in jobs}
    unclaimed = {
        directory: inputs
        for directory in list_job_directories(sweep_directory)
        if directory.name not in names and (inputs := read_stored_job(directory).inputs)
    }
    # A stored job may have opened more files than a trace shows, or have no record of them.
    passes = itertools.product(((), (KEY_PREFIX,)), ((), ("runtime.", *LIMIT_KEYS)))
    for ignored_prefixes in (first + second for first, second in passes if unclaimed):
        directories: dict[Identity, list[Path]] = {}
        for directory, inputs in unclaimed.items():
            directories.setdefault(_identify_job(inputs, ignored_prefixes), []).append(directory)
        for job in jobs:
            matches = directories.get(_identify_job(job.inputs, ignored_prefixes))
            if matches and not job.directory.exists():
                job.directory = matches.pop(0)
                job.name = job.directory.name
                del unclaimed[job.directory]


def find_duplicates(jobs: Sequence[ScheduledJob]) -> dict[str, ScheduledJob]:
    """Return, by the name of each new job that needs no training, the job that it will copy."""
    originals: dict[Identity, ScheduledJob] = {}
    duplicates = {}
    for job in sorted(jobs, key=lambda job: not job.directory.exists()):
        original = originals.setdefault(_identify_job(job.inputs, ()), job)
        if original is not job and not job.directory.exists():
            duplicates[job.name] = original
    return duplicates


def copy_job(original: ScheduledJob, duplicate: ScheduledJob, staging_directory: Path) -> None:
    """Create the directory of `duplicate` atomically. Nothing is shared, so either can continue.

    If the original has opened further files, the duplicate's may differ, so it is left to be trained.
    """
    if _identify_job(original.inputs, ()) != _identify_job(duplicate.inputs, ()):
        return
    staged = staging_directory / f"copy-{duplicate.name}"
    try:
        shutil.copytree(original.directory, staged)
        sync_tree(staged)
        staged.rename(duplicate.directory)
    except OSError as error:
        raise JobError(f"cannot copy job {original.name} to {duplicate.name}: {error}") from error
    sync_directory(duplicate.directory.parent)


def _identify_job(inputs: Mapping[str, str], ignored_prefixes: tuple[str, ...]) -> Identity:
    return frozenset(
        item
        for item in describe_training(inputs).items()
        if not item[0].startswith(ignored_prefixes)
    )
