"""The jobs of a sweep directory, grouped by their settings apart from the seeds."""

import json
import math
import re
import statistics
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from orbitsplit.errors import InputError
from orbitsplit.experiment.analysis.report.parallel import map_in_processes
from orbitsplit.experiment.analysis.report.states import COMPLETE_STATES, read_state
from orbitsplit.experiment.analysis.report.targets import Target, read_target
from orbitsplit.experiment.job.formulas import CURRENT_FORMULAS, describe_formulas
from orbitsplit.experiment.job.output_directory import read_json
from orbitsplit.experiment.measures import count_uploaded_bytes, list_class_recalls
from orbitsplit.experiment.sweep.status import is_job_pending
from orbitsplit.records.layout import JOB_DIRECTORY, RUN_FILE, SWEEP_FILE
from orbitsplit.records.run import Run
from orbitsplit.scenario import SEED_KEYS
from orbitsplit.scenario.keys import format_value

SortKey = tuple[bool, Sequence[object]]

MIN_JOBS_PER_PROCESS = 8  # Reading one takes 2 ms, and writing its page 10 ms.


@dataclass(frozen=True)
class JobResult:
    name: str
    directory: Path
    settings: dict[str, Any]
    state: str
    reason: str = ""
    summary: dict[str, Any] = field(default_factory=dict)
    metrics: list[dict[str, Any]] = field(default_factory=list)
    target: Target = field(default_factory=Target)
    inputs: dict[str, str] = field(default_factory=dict)
    run: Run | None = None  # of a job that has begun
    commit_times_s: list[float] = field(default_factory=list)  # with the drain

    @property
    def seeds(self) -> tuple[object, ...]:
        return tuple(self.settings.get(key) for key in SEED_KEYS)

    @property
    def formulas(self) -> str:
        final_version = self.summary.get("version_count")
        return describe_formulas(self.run, final_version) if self.run else CURRENT_FORMULAS

    @property
    def stop_settings(self) -> dict[str, Any]:
        return self.run.settings["stop"] if self.run else {}

    @property
    def has_target(self) -> bool:
        return bool(self.target.value)

    @property
    def is_complete(self) -> bool:
        return self.state in COMPLETE_STATES

    @property
    def target_time_s(self) -> float | None:
        return self.summary["target_time_s"] if self.state == "reached" else None

    @property
    def stop_time_s(self) -> float | None:
        """The time at which training stopped or the job failed, or else that of the last commit."""
        time_s: float | None = self.summary.get("stop_time_s") or self.summary.get(
            "simulated_time_s", self.get_final_metric("time_s")
        )
        return time_s

    def get_final_metric(self, column: str) -> Any:
        return self.metrics[-1].get(column) if self.metrics else None

    def list_final_recalls(self) -> list[float | None]:
        recalls = list_class_recalls(self.metrics[-1]) if self.metrics else {}
        class_count = len(self.run.info["class_names"]) if self.run else 0
        return [recalls.get(label) for label in range(class_count)]

    def get_curve(
        self, column: str, metric: str
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return each version's `time_s` or `uploaded_byte_count`, and its `metric`."""
        recalls = np.array([row.get(metric) for row in self.metrics], dtype=float)
        return np.array([row[column] for row in self.metrics], dtype=float), recalls


@dataclass(frozen=True)
class JobGroup:
    """Jobs that differ only in their seeds."""

    label: str
    jobs: list[JobResult]
    values: tuple[str, ...] = ()  # of the keys that differ between groups
    number: int = 1  # names it where `label` is too long
    parts: tuple[str, ...] = ()  # of `label`, one for each key
    rank: int = 0  # by the keys' values

    @property
    def failed_count(self) -> int:
        return sum(job.state == "failed" for job in self.jobs)

    def compute_median_target_time_s(self) -> float | None:
        """Return the median over the ended jobs, or None unless most reached the target.

        A failed job counts as infinitely slow, because failures tend to spare the fastest seeds.
        """
        times_s = [
            math.inf if job.target_time_s is None else job.target_time_s
            for job in self.jobs
            if job.is_complete or job.state == "failed"
        ]
        median_s = statistics.median(times_s) if times_s else math.inf
        return median_s if math.isfinite(median_s) else None


def load_jobs(sweep_directory: Path) -> list[JobResult]:
    """Return every job that the sweep defines. An unreadable job counts as failed.

    If the jobs ran under different formulas, those count as a swept key, so no group pools them.
    """
    entries = read_json(sweep_directory / SWEEP_FILE, dict[str, Any])["jobs"]
    jobs = map_in_processes(
        lambda name: _load_any_job(sweep_directory / JOB_DIRECTORY / name, entries[name]),
        list(entries),
        MIN_JOBS_PER_PROCESS,
    )
    if len({job.formulas for job in jobs}) > 1:
        return [replace(job, settings=job.settings | {"formulas": job.formulas}) for job in jobs]
    return jobs


def _pool_seed_variants(jobs: list[JobResult]) -> list[JobResult]:
    """Give the variants that differ only in their seeds one name, and those seeds as settings."""
    contents: dict[str, set[str]] = {}
    for job in (job for job in jobs if "variant" in job.settings):
        items = sorted(item for item in job.inputs.items() if item[0] not in SEED_KEYS)
        contents.setdefault(job.settings["variant"], set()).add(repr(items))
    pooled = {}
    for content in {frozenset(content) for content in contents.values()}:
        names = [name for name, other in contents.items() if other == content]
        members = [job for job in jobs if job.settings.get("variant") in names]
        if len(names) > 1 and len({repr(job.inputs) for job in members}) == len(members):
            for job in members:
                seeds = {key: json.loads(job.inputs[key]) for key in SEED_KEYS if key in job.inputs}
                settings = job.settings | seeds | {"variant": " + ".join(names)}
                pooled[job.name] = replace(job, settings=settings)
    return [pooled.get(job.name, job) for job in jobs]


def group_jobs(jobs: list[JobResult]) -> list[JobGroup]:
    jobs = _pool_seed_variants(jobs)
    keys = [
        key
        for key in list_swept_keys(jobs)
        if key not in SEED_KEYS and len({repr(job.settings.get(key)) for job in jobs}) > 1
    ]
    names = [key.rpartition(".")[2] for key in keys]
    prefixes = {
        key: "" if key == "variant" else f"{name if names.count(name) == 1 else key} = "
        for key, name in zip(keys, names, strict=True)
    }
    groups: dict[tuple[str, ...], JobGroup] = {}
    for job in jobs:
        values = tuple(repr(job.settings.get(key)) for key in keys)
        if values not in groups:
            parts = tuple(prefixes[key] + format_setting(job.settings.get(key)) for key in keys)
            label = ", ".join(parts) or "all jobs"
            groups[values] = JobGroup(label, [], values, len(groups) + 1, parts)
        groups[values].jobs.append(job)

    def get_sort_key(group: JobGroup) -> list[SortKey]:
        return [_get_sort_key(group.jobs[0].settings.get(key)) for key in keys]

    ranks = {
        group.number: rank for rank, group in enumerate(sorted(groups.values(), key=get_sort_key))
    }
    return [replace(group, rank=ranks[group.number]) for group in groups.values()]


def list_swept_keys(jobs: list[JobResult]) -> list[str]:
    return list(dict.fromkeys(key for job in jobs for key in job.settings))


def format_setting(value: object) -> str:
    return value if isinstance(value, str) else format_value(value)


def _get_sort_key(value: object) -> SortKey:
    """Numbers precede texts, in which runs of digits count by their value."""
    if isinstance(value, int | float):
        return False, [value]
    parts = re.split(r"([0-9]{1,18})", format_setting(value).casefold())
    return True, [int(part) if index % 2 else part for index, part in enumerate(parts)]


def _load_any_job(directory: Path, entry: dict[str, Any]) -> JobResult:
    try:
        return _load_job(directory.name, directory, entry["settings"], entry["inputs"])
    except InputError as error:
        return JobResult(directory.name, directory, entry["settings"], "failed", str(error))


def _load_job(
    name: str, directory: Path, settings: dict[str, Any], inputs: dict[str, str]
) -> JobResult:
    if is_job_pending(directory, inputs):
        return JobResult(name, directory, settings, "pending")
    run = Run(directory)
    state, summary = read_state(run)
    reason = summary.get("reason") or "" if state == "failed" else ""
    if not (directory / RUN_FILE).exists():
        return JobResult(name, directory, settings, state, reason, summary)
    all_metrics = run.metrics
    metrics = [row for row in all_metrics if not row["is_drain"]]
    byte_counts = summary.get("uploaded_byte_counts") or count_uploaded_bytes(
        run, [row["time_s"] for row in metrics]
    )
    for row, byte_count in zip(metrics, byte_counts, strict=False):
        row["uploaded_byte_count"] = byte_count
    return JobResult(
        name,
        directory,
        settings,
        state,
        reason,
        summary,
        metrics,
        target=read_target(run),
        inputs=inputs,
        run=run,
        commit_times_s=[row["time_s"] for row in all_metrics],
    )
