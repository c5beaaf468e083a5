"""A sweep's `sweep.json`, its jobs as that record has them loaded, and its result."""

import contextlib
import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.inputs import describe_settings, describe_training
from orbitsplit.experiment.job.migration.settings import (
    apply_kept_defaults,
    read_kept_defaults,
    read_recorded_inputs,
)
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.experiment.sweep.job_reuse import Identity
from orbitsplit.experiment.sweep.result_table import format_rows
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records.earlier_settings import Settings, list_earlier_defaults
from orbitsplit.records.files import FORMAT_VERSION
from orbitsplit.records.layout import JOB_DIRECTORY, SWEEP_FILE
from orbitsplit.records.machine import Platform
from orbitsplit.records.run import check_format_version
from orbitsplit.scenario import Overrides, Scenario, Sweep
from orbitsplit.scenario.exclusions import restore_ignored_keys
from orbitsplit.scenario.sweep import SweepJob, apply_sweep_overrides, read_sweep
from orbitsplit.scenario.weights_origin import restore_weights_origin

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

    def list_stored_directories(
        self, directory: Path, checkpoints: Mapping[str, Path] = {}
    ) -> list[Path]:
        """Return those that may have a job's snapshot. That of a job's own directory prevails."""
        return [
            *(checkpoints[name] for name in self.jobs if name in checkpoints),
            *(directory / JOB_DIRECTORY / name for name in self.jobs),
        ]

    def list_swept_inputs(self) -> dict[str, dict[str, str]]:
        """Return, by job, the inputs whose values its name can state."""
        return {
            name: {key: job.inputs[key] for key in job.settings if key in job.inputs}
            for name, job in self.jobs.items()
        }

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


def read_sweep_record(directory: Path) -> SweepRecord:
    """Return an empty record for a new sweep. Raise InputError if a later release wrote it."""
    if not os.path.isfile(path := directory / SWEEP_FILE):
        return SweepRecord({}, FORMAT_VERSION)
    record = read_json(path, SweepRecord)
    check_format_version(path, record.format_version)
    return record


def has_sweep_record(directory: Path) -> bool:
    path = directory / SWEEP_FILE
    return path.is_file() and bool(read_json(path, SweepRecord).jobs)


def load_jobs(
    sweep: Sweep | str | os.PathLike[str],
    overrides: Overrides,
    directory: Path,
    record: SweepRecord,
) -> list[ScheduledJob]:
    if isinstance(sweep, Sweep):
        sweep = apply_sweep_overrides(sweep, overrides)
    else:
        sweep = read_sweep(
            Path(sweep), overrides, record.list_former_inputs(), record.format_version, record.jobs
        )
    sweep_defaults, shared_inputs = (
        list_earlier_defaults(record.format_version),
        record.find_shared_former_inputs(),
    )
    # Each release that added a job gave it other defaults.
    names = record.jobs if record.format_version < FORMAT_VERSION else ()
    stored_defaults = _group_by_kept_defaults(directory / JOB_DIRECTORY / name for name in names)

    def apply_defaults(job: SweepJob, defaults: Settings) -> Scenario:
        scenario = apply_kept_defaults(job.scenario, defaults, job.assigned_keys)
        stored_jobs = [record.jobs[job.name]] if job.name in record.jobs else record.jobs.values()
        scenario = restore_weights_origin(scenario, (each.inputs for each in stored_jobs))
        return restore_ignored_keys(scenario, shared_inputs)

    def resolve_scenario(job: SweepJob) -> Scenario:
        for defaults, identities in stored_defaults:
            with contextlib.suppress(InputError):
                scenario = apply_defaults(job, defaults)
                if _identify_settings(describe_settings(scenario)) in identities:
                    return scenario
        return apply_defaults(job, sweep_defaults)

    scenarios = list(map(resolve_scenario, sweep.jobs))
    paths = [directory / JOB_DIRECTORY / job.name for job in sweep.jobs]
    return [
        ScheduledJob(job.name, scenario, path, job.settings)
        for job, scenario, path in zip(sweep.jobs, scenarios, paths, strict=True)
    ]


def _group_by_kept_defaults(directories: Iterable[Path]) -> list[tuple[Settings, set[Identity]]]:
    groups: dict[frozenset[tuple[tuple[str, str], Any]], set[Identity]] = {}
    for directory in directories:
        with contextlib.suppress(InputError):  # The decision to continue reports it.
            identity = _identify_settings(read_recorded_inputs(directory))
            groups.setdefault(frozenset(read_kept_defaults(directory).items()), set()).add(identity)
    return [(dict(items), identities) for items, identities in groups.items()]


def _identify_settings(inputs: Mapping[str, str]) -> Identity:
    """Omit the files, which need not be hashed yet, and the values that a continuation can change."""
    return frozenset(
        (key, value)
        for key, value in describe_training(inputs).items()
        if not (
            key.startswith(("sha256(", "runtime.", "stop.")) or key.endswith(("path", "factory"))
        )
    )


def create_sweep_result(
    directory: Path, jobs: list[ScheduledJob], is_verified: bool, report_path: Path | None
) -> SweepResult:
    verdict = _combine_verdicts(directory, jobs) if is_verified else None
    return SweepResult(directory, jobs, format_rows(jobs), verdict, report_path)


def require_recorded_jobs(directory: Path, jobs: Sequence[ScheduledJob]) -> None:
    """Raise InputError if results in `directory` would be orphaned."""
    claimed_names = {job.name for job in jobs}
    for name in read_sweep_record(directory).jobs:
        if name not in claimed_names and (directory / JOB_DIRECTORY / name).exists():
            raise InputError(
                f"{directory} holds job {name}, which the sweep no longer defines. "
                f"Restore its settings, move jobs/{name} elsewhere, or choose another output directory."
            )


def _combine_verdicts(directory: Path, jobs: Sequence[ScheduledJob]) -> "SweepVerdict":
    from orbitsplit.verify import SweepVerdict

    return SweepVerdict(
        str(directory),
        jobs={job.name: job.verdict for job in jobs if job.verdict is not None},
        errors={},
        unstarted_jobs=[job.name for job in jobs if job.verdict is None],
    )
