"""Identifies a sweep's jobs by their resolved settings, so that none is trained twice."""

import contextlib
import hashlib
import itertools
import json
import shutil
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.inputs import (
    LIMIT_KEYS,
    describe_training,
    list_raised_limits,
    read_limit,
)
from orbitsplit.experiment.job.migration.settings import read_recorded_inputs
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.files import sync_directory, sync_tree
from orbitsplit.records.layout import JOB_DIRECTORY
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.permissions import copy_file
from orbitsplit.records.run import list_job_directories

Identity = frozenset[tuple[str, str]]
Inputs = Mapping[str, str]

_FREE_PREFIXES = ("runtime.", *LIMIT_KEYS)  # With other values of these, a job may still continue.


def locate_stored_jobs(
    jobs: Sequence[ScheduledJob], sweep_directory: Path, checkpoints: Mapping[str, Path] = {}
) -> None:
    """Give each job the name and directory of a stored job with its settings, if there is one.

    The limits of `[stop]` may differ, since a job can be extended. Any other job keeps its name,
    with a number if that name's directory holds another job's results. It writes nothing.
    `checkpoints` has, by name, the inputs of the jobs that `--join` has left incomplete.
    """
    has_jobs = (sweep_directory / JOB_DIRECTORY).is_dir()
    directories = (
        {path.name: path for path in list_job_directories(sweep_directory)} if has_jobs else {}
    )
    for name, directory in checkpoints.items():
        directories.setdefault(name, directory)
    requested, stored_inputs = {job.name: job.inputs for job in jobs}, {}
    for name, directory in directories.items():
        with contextlib.suppress(InputError):  # The decision to continue reports it.
            stored_inputs[name] = read_recorded_inputs(directory, requested.get(name))
    names = _match_jobs(requested, stored_inputs)
    matched_names = set(names.values())
    used_names = matched_names | {job.name for job in jobs}
    for job in jobs:
        if job.name in names:
            job.name = names[job.name]
        elif job.name in matched_names:
            numbered_names = (f"{job.name}-{number}" for number in itertools.count(2))
            job.name = next(name for name in numbered_names if name not in used_names)
            used_names.add(job.name)
        job.directory = job.directory.with_name(job.name)


def rename_misnamed_jobs(
    jobs: Sequence[ScheduledJob], requested_names: Sequence[str], former_jobs: Mapping[str, Inputs]
) -> bool:
    """Give its requested name to each reused job whose name states a value that has been replaced.

    Return whether there was one. `former_jobs` has, by name, the swept inputs that each job had.
    No process of a job is running.
    """
    used_names = {job.name for job in jobs}
    for job, name in zip(jobs, requested_names, strict=True):
        former = former_jobs.get(job.name, {})
        target = job.directory.with_name(name)
        is_misnamed = any(
            job.inputs.get(key) != value and f"sha256({key})" not in job.inputs
            for key, value in former.items()
        )
        if is_misnamed and job.directory.exists() and not (name in used_names or target.exists()):
            job.name, job.directory = name, job.directory.rename(target)
            sync_directory(target.parent)
    return used_names != {job.name for job in jobs}


def compute_job_digest(inputs: Inputs) -> str:
    """Return a SHA-256 of what a job cannot change between two attempts."""
    items = sorted(_identify_job(inputs, ("runtime.", "stop.")))
    return hashlib.sha256(json.dumps(items).encode()).hexdigest()


def omit_runtime(inputs: Inputs) -> dict[str, str]:
    return {key: value for key, value in inputs.items() if not key.startswith("runtime.")}


def find_duplicates(jobs: Sequence[ScheduledJob]) -> dict[str, ScheduledJob]:
    """Return, by the name of each new job that needs no training, the job that it will copy."""
    if all(job.directory.exists() for job in jobs):
        return {}
    originals: dict[tuple[Identity, str], ScheduledJob] = {}
    duplicates = {}
    for job in sorted(jobs, key=lambda job: not job.directory.exists()):
        key = _identify_job(job.inputs, ()), job.snapshot.key if job.snapshot else ""
        original = originals.setdefault(key, job)
        if original is not job and not job.directory.exists():
            duplicates[job.name] = original
    return duplicates


def copy_job(original: ScheduledJob, duplicate: ScheduledJob, staging_directory: Path) -> None:
    """Create the directory of `duplicate` atomically. Nothing is shared, so either can continue."""
    staged = staging_directory / f"copy-{duplicate.name}"

    def list_user_links(parent: str, names: list[str]) -> list[str]:
        return [name for name in names if Path(parent, name) in user_links]

    try:
        paths = (original.directory / name for name in list_entries(original.directory).foreign)
        user_links = set(filter(Path.is_symlink, paths))
        shutil.copytree(original.directory, staged, ignore=list_user_links, copy_function=copy_file)
        sync_tree(staged)
        staged.rename(duplicate.directory)
    except OSError as error:
        raise JobError(f"cannot copy job {original.name} to {duplicate.name}: {error}") from error
    sync_directory(duplicate.directory.parent)


def _match_jobs(requested: Mapping[str, Inputs], stored: Mapping[str, Inputs]) -> dict[str, str]:
    """Return the stored job's name, by the name of the requested job that continues it."""
    # The usual case needs no identity, and no comparison of all pairs.
    names = {name: name for name in requested if requested[name] == stored.get(name)}
    groups: dict[Identity, tuple[dict[str, Inputs], dict[str, Inputs]]] = {}
    for index, inputs_by_name in enumerate((requested, stored)):
        for name, inputs in inputs_by_name.items():
            if name not in names:
                identity = _identify_job(inputs, _FREE_PREFIXES)
                groups.setdefault(identity, ({}, {}))[index][name] = inputs
    return names | dict(pair for group in groups.values() for pair in _match_limits(*group).items())


def _match_limits(requested: dict[str, Inputs], stored: dict[str, Inputs]) -> dict[str, str]:
    """Like `_match_jobs`, for jobs that differ only in `_FREE_PREFIXES`."""

    def rank_pair(name: str, stored_name: str) -> tuple[object, ...]:
        inputs, recorded = requested[name], stored[stored_name]
        # Another job must not take the directory in which a job of its name can continue.
        is_reserved = (
            name != stored_name
            and stored_name in requested
            and not list_raised_limits(requested[stored_name], recorded)
        )
        return (
            bool(list_raised_limits(inputs, recorded)),  # a lowered limit, which may be refused
            is_reserved,
            bool(list_raised_limits(recorded, inputs)),
            name != stored_name,
            inputs != recorded,
            [-read_limit(recorded, key) for key in LIMIT_KEYS],  # It has the fewest alternatives.
        )

    names: dict[str, str] = {}
    pairs = sorted(itertools.product(requested, stored), key=lambda pair: rank_pair(*pair))
    # By stored job: the requested ones that lower none of its limits, the preferred one first.
    candidates: dict[str, list[str]] = {stored_name: [] for stored_name in stored}
    continuing_pairs = [
        (name, stored_name)
        for name, stored_name in pairs
        if not list_raised_limits(requested[name], stored[stored_name])
    ]
    for name, stored_name in continuing_pairs:
        candidates[stored_name].append(name)
    _add_unused_pairs(names, continuing_pairs)
    for stored_name in stored:
        if stored_name not in names.values():
            _augment_matching(names, stored_name, candidates, set())
    _add_unused_pairs(names, pairs)
    return names


def _add_unused_pairs(names: dict[str, str], pairs: Iterable[tuple[str, str]]) -> None:
    """Add, in order, each pair whose requested and stored names are both absent from `names`."""
    used_names = set(names.values())
    for name, stored_name in pairs:
        if name not in names and stored_name not in used_names:
            names[name] = stored_name
            used_names.add(stored_name)


def _augment_matching(
    names: dict[str, str],
    stored_name: str,
    candidates: Mapping[str, Sequence[str]],
    visited_names: set[str],
) -> bool:
    """Match `stored_name` along an augmenting path. Return whether there is one."""
    for name in sorted(candidates[stored_name], key=lambda name: name in names):
        if name not in visited_names:
            visited_names.add(name)
            if name not in names or _augment_matching(
                names, names[name], candidates, visited_names
            ):
                names[name] = stored_name
                return True
    return False


def _identify_job(inputs: Mapping[str, str], ignored_prefixes: tuple[str, ...]) -> Identity:
    return frozenset(
        item
        for item in describe_training(inputs).items()
        if not item[0].startswith(ignored_prefixes)
    )
