"""Runs every job of a sweep, and keeps `results.csv` up to date."""

import contextlib
import dataclasses
import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.capacity import (
    measure_machine,
)
from orbitsplit.experiment.job_reuse import copy_job, find_duplicates, locate_stored_jobs
from orbitsplit.experiment.job_snapshot import SnapshotStore
from orbitsplit.experiment.launcher import PathLike, check_process_limit, create_executor
from orbitsplit.experiment.migration.settings import apply_kept_defaults
from orbitsplit.experiment.output_directory import (
    open_output_directory,
    read_json,
    remove_report,
    remove_temporary_files,
    write_json,
)
from orbitsplit.experiment.platform_choice import PlatformChoice
from orbitsplit.experiment.result_table import ResultTable, format_rows
from orbitsplit.experiment.scheduled_job import ProgressCallback, ScheduledJob
from orbitsplit.experiment.scheduler import MIN_STANDING_HOST_COUNT, Scheduler
from orbitsplit.experiment.sweep_checks import SweepChecks
from orbitsplit.records.earlier_settings import list_earlier_defaults
from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.records.layout import JOB_DIRECTORY, RESULTS_FILE, SWEEP_FILE
from orbitsplit.records.machine import (
    Platform,
)
from orbitsplit.records.run import check_format_version
from orbitsplit.scenario import Overrides, Sweep
from orbitsplit.scenario.exclusions import restore_ignored_keys
from orbitsplit.scenario.files import accept_absent_code
from orbitsplit.scenario.sweep import apply_sweep_overrides, read_sweep
from orbitsplit.system_limits import MAX_PROCESS_COUNT

if TYPE_CHECKING:
    from orbitsplit.verify import SweepVerdict


class JobRecord(msgspec.Struct):
    """One job in sweep.json: its swept keys, and its `describe_inputs`."""

    settings: dict[str, Any]
    inputs: dict[str, str]


class SweepRecord(msgspec.Struct):
    """The content of sweep.json."""

    jobs: dict[str, JobRecord]
    format_version: int = 1  # of the release that started the sweep, whose defaults it keeps
    platform: Platform | None = None  # A job that is computed on another one says so.

    def list_former_inputs(self) -> set[tuple[str, str]]:
        """Return the settings of a sweep from before format 4, which refuses some of them."""
        jobs = self.jobs.values() if self.format_version < 4 else ()
        return {item for job in jobs for item in job.inputs.items()}

    def find_shared_former_inputs(self) -> dict[str, str]:
        """Return those of `list_former_inputs` that all jobs have."""
        return {
            key: value
            for key, value in self.list_former_inputs()
            if all(job.inputs.get(key) == value for job in self.jobs.values())
        }


@dataclass(frozen=True)
class SweepResult:
    """An ended sweep. `rows` is the content of results.csv."""

    path: Path
    jobs: list[ScheduledJob]
    rows: list[dict[str, Any]]
    verdict: "SweepVerdict | None"
    report_path: Path | None

    def __fspath__(self) -> str:
        return str(self.path)


def run_sweep(
    sweep: Sweep | PathLike,
    output_directory: PathLike,
    *,
    overrides: Overrides = (),
    process_limit: int | None = None,
    use_snapshot: bool = False,
    verify: bool = True,
    report: bool = True,
    cluster: str | None = None,
    progress_callback: ProgressCallback | None = None,
) -> SweepResult:
    """Run the jobs that `output_directory` does not yet hold. A failed job stops no other.

    Raises InputError if a job's scenario is invalid, or if `output_directory` holds anything but a
    sweep. No new directory stays behind, unless a large sweep has started before that job's check.
    An earlier sweep may gain jobs or keys, and its
    incomplete jobs may change. It cannot lose a job, or change the inputs of a complete one except
    to raise a limit or target of `[stop]`, which extends that job. With `use_snapshot`, all jobs run
    the factories' files that the sweep has stored, even if the study's differ.
    """
    check_process_limit(process_limit)
    directory = Path(output_directory).absolute()
    with contextlib.ExitStack() as stack:
        # The executor's processes start while the scenarios load.
        executor = create_executor(cluster, verify)
        stack.callback(executor.close)
        record = SweepRecord({}, FORMAT_VERSION)
        if os.path.isfile(directory / SWEEP_FILE):
            record = read_json(directory / SWEEP_FILE, SweepRecord)
            check_format_version(directory / SWEEP_FILE, record.format_version)
        with accept_absent_code(use_snapshot):
            jobs = _load_jobs(sweep, overrides, directory, record)
        table = ResultTable(directory / RESULTS_FILE, jobs, progress_callback)
        output = stack.enter_context(
            open_output_directory(directory, _has_sweep_record, "; it is not a sweep")
        )
        cache_directory = output.cache_directory
        stored_directories = [directory / JOB_DIRECTORY / name for name in record.jobs]
        store = SnapshotStore(stored_directories if use_snapshot else None)
        stack.callback(store.close)
        for job in jobs:
            job.attach_snapshot(store.create_job_snapshot(job.scenario))
        locate_stored_jobs(jobs, directory)
        originals = find_duplicates(jobs)
        record.jobs = {job.name: JobRecord(job.settings, job.inputs) for job in jobs}
        process_count = MAX_PROCESS_COUNT if cluster else measure_machine().process_count
        if process_count < MIN_STANDING_HOST_COUNT:  # This limit excludes standing hosts.
            process_limit = min(process_limit or process_count, process_count)
        scheduler = Scheduler(
            executor,
            [job for job in jobs if job.name not in originals],
            cache_directory,
            is_sweep=True,
            process_limit=process_limit,
            verify=verify,
            report=report,
            progress_callback=table.update,
            has_cluster=cluster is not None,
            has_room_for_pool=process_count >= MIN_STANDING_HOST_COUNT,
        )
        if (directory / SWEEP_FILE).exists():
            _require_recorded_jobs(directory, jobs)
        platform_choice = PlatformChoice(jobs, record.platform)
        pending_jobs = [job for job in jobs if job.state == "pending"]
        checks = SweepChecks(executor, scheduler.create_scenario_task, pending_jobs, not cluster)
        checks.check_first_jobs()
        scheduler.inspect_jobs()
        output.is_disposable = False
        remove_temporary_files(directory)
        if any(job.continuation.action != "keep" for job in jobs):
            remove_report(directory)
        write_json(directory / SWEEP_FILE, msgspec.to_builtins(record))
        if (platform := platform_choice.select_platform(scheduler)) != record.platform:
            record.platform = platform
            write_json(directory / SWEEP_FILE, msgspec.to_builtins(record))
        scheduler.run_jobs(directory if report and not originals else None, checks)
        if duplicates := [job for job in jobs if job.name in originals]:
            for job in duplicates:
                copy_job(originals[job.name], job, cache_directory)
            dataclasses.replace(scheduler, jobs=duplicates).run_jobs()
            scheduler.jobs = jobs
        report_path = scheduler.write_report(directory) if report else None
    verdict = _combine_verdicts(directory, jobs) if verify else None
    return SweepResult(directory, jobs, format_rows(jobs), verdict, report_path)


def _has_sweep_record(directory: Path) -> bool:
    path = directory / SWEEP_FILE
    return path.is_file() and bool(read_json(path, SweepRecord).jobs)


def _load_jobs(
    sweep: Sweep | PathLike,
    overrides: Overrides,
    directory: Path,
    record: SweepRecord,
) -> list[ScheduledJob]:
    if isinstance(sweep, Sweep):
        sweep = apply_sweep_overrides(sweep, overrides)
    else:
        sweep = read_sweep(Path(sweep), overrides, record.list_former_inputs())
    defaults = list_earlier_defaults(record.format_version)
    scenarios = [
        apply_kept_defaults(job.scenario, defaults, job.assigned_keys) for job in sweep.jobs
    ]
    shared_inputs = record.find_shared_former_inputs()
    scenarios = [restore_ignored_keys(scenario, shared_inputs) for scenario in scenarios]
    paths = [directory / JOB_DIRECTORY / job.name for job in sweep.jobs]
    return [
        ScheduledJob(job.name, scenario, path, job.settings)
        for job, scenario, path in zip(sweep.jobs, scenarios, paths, strict=True)
    ]


def _combine_verdicts(directory: Path, jobs: Sequence[ScheduledJob]) -> "SweepVerdict":
    from orbitsplit.verify import SweepVerdict

    return SweepVerdict(
        str(directory),
        jobs={job.name: job.verdict for job in jobs if job.verdict is not None},
        errors={},
        unstarted_jobs=[job.name for job in jobs if job.verdict is None],
    )


def _require_recorded_jobs(directory: Path, jobs: Sequence[ScheduledJob]) -> None:
    """Raise InputError if results in `directory` would be orphaned."""
    claimed_names = {job.name for job in jobs}
    for name in read_json(directory / SWEEP_FILE, SweepRecord).jobs:
        if name not in claimed_names and (directory / JOB_DIRECTORY / name).exists():
            raise InputError(
                f"{directory} holds job {name}, which the sweep no longer defines. "
                f"Restore its settings, move jobs/{name} elsewhere, or choose another output directory."
            )
