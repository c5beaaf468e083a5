"""Adds to jobs' inputs the files that their factories read, before any of them is compared or sent."""

import os
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from orbitsplit.backends.watchdog import compute_silence_timeout_s
from orbitsplit.experiment.executor import Executor, Task, TaskKind
from orbitsplit.experiment.scheduled_job import ScheduledJob, create_task_directory
from orbitsplit.experiment.task_runner import run_tasks
from orbitsplit.records.layout import SUMMARY_FILE
from orbitsplit.records.opened_files import (
    FORMAT_VERSION,
    VERSION_KEY,
    WRITTEN,
    OpenedFile,
    list_opened_files,
    read_opened_log,
)
from orbitsplit.scenario import list_factories
from orbitsplit.user_code.job_guard import MODIFIED_KEY, SEARCHED_KEY

# With a factory's own settings, these decide what it is called with.
_TRACED_PREFIXES = ("data.path", "data.synthetic.", "training.scheme")
MAX_TRACE_COUNT = 5  # of one job, if a file that it reads is modified during each


def trace_jobs(
    executor: Executor, jobs: Sequence[ScheduledJob], cache_directory: Path, has_cluster: bool
) -> None:
    """Build one world for each distinct set of factories, and observe them.

    An error or a timeout leaves the list incomplete. The job then logs the other files itself, but
    a worker would lack them, so with `has_cluster` a factory gets as long as it does in a job.
    """
    jobs = [job for job in jobs if list_factories(job.scenario)]
    pending_jobs = [job for job in jobs if not (job.directory / SUMMARY_FILE).exists()]
    if has_cluster and len(pending_jobs) > 1:  # The workers load the data set meanwhile.
        task = _create_task("inputs", pending_jobs[0], cache_directory)
        executor.prepare_jobs(replace(task, pending_count=len(pending_jobs)))
    seeded_groups: list[list[ScheduledJob]] = []
    for group, files in _trace_groups(executor, _group_jobs(jobs), cache_directory, has_cluster):
        paths = [file.path for file in files if file.factory_key != SEARCHED_KEY]
        if any(not path.endswith(".py") for path in paths):  # The seed can choose them.
            group, *others = _group_jobs(group, "seed")
            seeded_groups += others
        _add_files(group, files)
    for group, files in _trace_groups(executor, seeded_groups, cache_directory, has_cluster):
        _add_files(group, files)


def _group_jobs(jobs: Sequence[ScheduledJob], *other_keys: str) -> list[list[ScheduledJob]]:
    groups: dict[object, list[ScheduledJob]] = {}
    for job in jobs:
        settings = frozenset(
            (key, value)
            for key, value in job.inputs.items()
            if "factory" in key
            or "arguments." in key
            or key.startswith((*_TRACED_PREFIXES, *other_keys))
        )
        groups.setdefault(settings, []).append(job)
    return list(groups.values())


def _trace_groups(
    executor: Executor, groups: list[list[ScheduledJob]], cache_directory: Path, has_cluster: bool
) -> list[tuple[list[ScheduledJob], list[OpenedFile]]]:
    """Return each group with the files of its first job.

    Only its time shows a native write to a file, and an edit by the user looks the same. So
    further traces follow, and such a file is an input unless it is modified during each.
    """
    jobs = [group[0] for group in groups]
    traces = _run_traces(executor, jobs, cache_directory, has_cluster)
    pending_paths = dict(enumerate(map(_find_modified_paths, traces)))
    for _ in range(MAX_TRACE_COUNT - 1):
        indices = [index for index, paths in pending_paths.items() if paths]
        repeated_jobs = [jobs[index] for index in indices]
        later_traces = _run_traces(executor, repeated_jobs, cache_directory, has_cluster)
        for index, later_files in zip(indices, later_traces, strict=True):
            # The first trace alone has the files from which the code fills a cache.
            kept_files = [file for file in traces[index] if file.path not in pending_paths[index]]
            written_files = [file for file in kept_files if file.digest == WRITTEN]
            files = {file.key: file for file in (*kept_files, *later_files, *written_files)}
            traces[index] = sorted(files.values())
            pending_paths[index] = _find_modified_paths(later_files)
    return [
        (group, [file for file in files if file.factory_key != MODIFIED_KEY])
        for group, files in zip(groups, traces, strict=True)
    ]


def _find_modified_paths(files: list[OpenedFile]) -> set[str]:
    paths = (file.path for file in files if file.factory_key == MODIFIED_KEY)
    return set(filter(os.path.isfile, paths))


def _run_traces(
    executor: Executor, jobs: list[ScheduledJob], cache_directory: Path, has_cluster: bool
) -> list[list[OpenedFile]]:
    tasks = []
    for job in jobs:
        task = _create_task("trace", job, cache_directory)
        if has_cluster:
            task = replace(task, hang_timeout_s=compute_silence_timeout_s(task.hang_timeout_s))
        tasks.append(replace(task, is_preemptible=True))
    run_tasks(executor, tasks)
    return [list_opened_files(read_opened_log(Path(task.directory))) for task in tasks]


def _create_task(kind: TaskKind, job: ScheduledJob, cache_directory: Path) -> Task:
    return Task(
        kind=kind,
        directory=str(create_task_directory(cache_directory, kind, job)),
        cache_directory=str(cache_directory),
        hang_timeout_s=job.scenario.runtime.hang_timeout_s,
    )


def _add_files(jobs: list[ScheduledJob], files: list[OpenedFile]) -> None:
    searched_sources = frozenset(file.path for file in files if file.factory_key == SEARCHED_KEY)
    files = [file for file in files if file.factory_key != SEARCHED_KEY]
    inputs = {
        file.key: file.digest
        for file in files
        if file.digest != WRITTEN or os.path.isfile(file.path)  # not a temporary file
    }
    for job in jobs:
        job.searched_sources = searched_sources
        job.inputs |= inputs | {VERSION_KEY: str(FORMAT_VERSION)}
