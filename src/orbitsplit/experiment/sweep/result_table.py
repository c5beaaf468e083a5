"""A sweep's `results.csv`: a row per job. docs/reference/reports.md defines its columns."""

import contextlib
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.output_directory import is_replaced
from orbitsplit.experiment.job.training_period import correct_summary
from orbitsplit.experiment.sweep.central_reference import (
    CentralReference,
    add_class_recalls,
    compare_species,
)
from orbitsplit.experiment.sweep.scheduled_job import ProgressCallback, ScheduledJob
from orbitsplit.tables.writer import write_table

TABLE_INTERVAL_FACTOR = 10  # times the CPU time of the last rewrite of results.csv


class ResultTable:
    """Rewrites results.csv when a job changes state, within a tenth of the launcher's time."""

    def __init__(
        self, path: Path, jobs: Sequence[ScheduledJob], progress_callback: ProgressCallback | None
    ) -> None:
        self._path = path
        self._jobs = jobs
        self._progress_callback = progress_callback
        self._open_jobs = list(jobs)  # that had not ended at the last rewrite
        self._states: list[str] | None = None  # of those, at that time
        self._due_s = 0.0

    def update(self, _scheduled_jobs: Sequence[ScheduledJob]) -> None:
        """The table has every job of the sweep, also those that the caller does not schedule."""
        states: list[str] = [job.state for job in self._open_jobs]
        started_s, started_cpu_s = time.monotonic(), time.thread_time()
        if states != self._states and (started_s >= self._due_s or set(states) <= {"ended"}):
            self._open_jobs = [job for job in self._jobs if job.state != "ended"]
            self._states = [job.state for job in self._open_jobs]
            write_table(self._path, format_rows(self._jobs))
            self._due_s = started_s + TABLE_INTERVAL_FACTOR * (time.thread_time() - started_cpu_s)
        if self._progress_callback is not None:
            self._progress_callback(self._jobs)

    @contextlib.contextmanager
    def record_interruption(self) -> Iterator[None]:
        """If the body raises, write the table once more, with no job `running`."""
        try:
            yield
        except BaseException:
            if self._states and not is_replaced(self._path.parent):
                with contextlib.suppress(OSError, InputError):
                    write_table(self._path, format_rows(self._jobs, is_interrupted=True))
            raise


def format_rows(jobs: Sequence[ScheduledJob], is_interrupted: bool = False) -> list[dict[str, Any]]:
    pairs = [(job, add_class_recalls(job.summary or {}, job.directory)) for job in jobs]
    reference = CentralReference((job.inputs, summary) for job, summary in pairs)
    rows = [
        format_row(job) | _format_species(summary, reference.get_recalls(job.inputs))
        for job, summary in pairs
    ]
    for row in rows:
        if is_interrupted and row["status"] == "running":
            row["status"] = "interrupted"
    return rows


def format_row(job: ScheduledJob) -> dict[str, Any]:
    """Return a job's name, swept keys, the summary's scalar fields and the verdict's quantities."""
    row: dict[str, Any] = {"job": job.name, **job.settings, "status": job.get_status()}
    for key, value in correct_summary(job.summary or {}, job.directory).items():
        if not isinstance(value, list | dict):
            row.setdefault(key, value)
    for name, values in (job.summary or {}).get("sensor_types", {}).items():
        row |= {f"sensor_types.{name}.{key}": value for key, value in values.items()}
    if job.verdict is not None:
        row |= {"verified": job.verdict.passed, **job.verdict.quantities}
    return row


def _format_species(
    summary: Mapping[str, Any], central_recalls: Sequence[float | None]
) -> dict[str, Any]:
    recalls = summary.get("final_class_recalls", [])
    columns = compare_species(summary.get("class_names", []), recalls, central_recalls)
    return columns | {f"recall_{index}": recall for index, recall in enumerate(recalls)}
