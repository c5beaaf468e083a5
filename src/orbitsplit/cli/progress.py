"""Live progress: a redrawn table on a terminal, and plain lines elsewhere."""

import contextlib
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from rich.console import Console, Group
from rich.live import Live
from rich.progress import Progress
from rich.table import Table
from rich.text import Text

from orbitsplit.cli.formatting import describe_outcome, describe_status, list_status_cells
from orbitsplit.experiment.sweep.scheduled_job import ProgressCallback, ScheduledJob
from orbitsplit.records.run import Run

REFRESH_INTERVAL_S = 0.25
MAX_LINE_INTERVAL_S = 10.0
FIRST_LINE_DELAY_S = 0.5  # A command that is refused at once prints only its error.
SCAN_INTERVAL_S, JOBS_PER_SCAN_INTERVAL = 0.1, 200
FIRST_ACTIVITY = "loading the data, and checking the model"
COLUMN_TITLES = ("job", "simulated", "version", "recall", "aggregator", "waiting for")


@contextlib.contextmanager
def show_progress(
    interruption_hint: str, first_activity: str = FIRST_ACTIVITY
) -> Iterator[ProgressCallback]:
    """Yield a callback that writes progress to standard error."""
    console = Console(stderr=True, markup=False, emoji=False, highlight=False)
    live = None
    if console.is_terminal and not console.is_dumb_terminal:
        live = Live(Text("Starting"), console=console, auto_refresh=False, transient=True)
    progress = _Progress(console, live, first_activity)
    try:
        with (
            live or contextlib.nullcontext(),
            _repeat_call(progress.show_start, FIRST_LINE_DELAY_S),
        ):
            yield progress.update
    except KeyboardInterrupt:
        console.print(f"Interrupted. {interruption_hint}", soft_wrap=True)
        raise


@contextlib.contextmanager
def show_file_progress() -> Iterator[Callable[[int, int], None]]:
    """Yield a callback for the numbers of finished and of found files."""
    console = Console(stderr=True)
    # No refresh thread, because the importer forks its workers.
    progress = Progress(
        console=console, auto_refresh=False, transient=True, disable=not console.is_terminal
    )
    task_id = progress.add_task("Decoding", total=None)
    refresh_time_s = time.monotonic()

    def update_progress(finished_count: int, found_count: int) -> None:
        nonlocal refresh_time_s
        interval_s = REFRESH_INTERVAL_S if console.is_terminal else MAX_LINE_INTERVAL_S
        if time.monotonic() - refresh_time_s >= interval_s:
            refresh_time_s = time.monotonic()
            progress.update(task_id, completed=finished_count, total=found_count, refresh=True)
            if not console.is_terminal:
                console.print(f"Decoded {finished_count} of {found_count} files")

    with progress if console.is_terminal else contextlib.nullcontext():
        yield update_progress


@contextlib.contextmanager
def show_elapsed_time(activity: str) -> Iterator[None]:
    """Write a line to standard error at intervals, for as long as the body runs."""
    start_time_s = time.monotonic()

    def print_line() -> None:
        print(f"{activity}: {time.monotonic() - start_time_s:.0f} s", file=sys.stderr)

    with _repeat_call(print_line, MAX_LINE_INTERVAL_S):
        yield


@contextlib.contextmanager
def _repeat_call(function: Callable[[], None], first_delay_s: float) -> Iterator[None]:
    """Call `function` on another thread at intervals, for as long as the body runs."""
    is_finished = threading.Event()

    def call_at_intervals() -> None:
        delay_s = first_delay_s
        while not is_finished.wait(delay_s):
            function()
            delay_s = MAX_LINE_INTERVAL_S

    with contextlib.suppress(RuntimeError):  # The body then reports the process limit.
        threading.Thread(target=call_at_intervals, daemon=True).start()
    try:
        yield
    finally:
        is_finished.set()


class _Progress:
    def __init__(self, console: Console, live: Live | None, first_activity: str) -> None:
        self._first_activity = first_activity
        self._console = console
        self._live = live
        self._start_time_s = time.monotonic()
        self._refresh_time_s = 0.0
        self._was_running = self._has_started = False
        self._ended_names: set[str] = set()
        self._open_jobs: Sequence[ScheduledJob] = ()
        self._scanned, self._scan_time_s = (
            (0, 0),
            0.0,
        )  # the id and the length of the last full scan
        self._restart_counts: Counter[str] = Counter()
        self._last_lines: dict[str, tuple[object, float]] = {}  # Evaluated version and time.

    def show_start(self) -> None:
        """Until a job has a status, the launcher may be waiting for a slow factory."""
        if not self._has_started:
            elapsed_s = time.monotonic() - self._start_time_s
            line = f"Starting: {self._first_activity} ({elapsed_s:.0f} s)"
            self._live.update(Text(line), refresh=True) if self._live else self._print_line(line)

    def update(self, jobs: Sequence[ScheduledJob]) -> None:
        now_s = time.monotonic()
        # A worker can reopen an ended job, so all are scanned at an interval that grows with their number.
        is_due = now_s - self._scan_time_s >= SCAN_INTERVAL_S * (
            len(jobs) // JOBS_PER_SCAN_INTERVAL
        )
        if is_due or (id(jobs), len(jobs)) != self._scanned:
            self._open_jobs, self._scanned, self._scan_time_s = jobs, (id(jobs), len(jobs)), now_s
        self._print_events(self._open_jobs, len(jobs))
        self._open_jobs = [job for job in self._open_jobs if job.state != "ended"]
        running_jobs = [
            job for job in self._open_jobs if job.state == "running" or job.reported_status
        ]
        # A single job's last versions, or all of them, can fall between two refreshes.
        is_last_line = self._was_running and not (running_jobs or self._live) and len(jobs) == 1
        self._was_running = bool(running_jobs)
        if now_s - self._refresh_time_s < REFRESH_INTERVAL_S and not is_last_line:
            return
        self._refresh_time_s = now_s
        shown_jobs = jobs if is_last_line else running_jobs
        if self._has_started and not self._live and len(jobs) > 1:
            shown_jobs = [job for job in shown_jobs if self._is_line_due(job.name, now_s)]
        statuses = {
            job.name: job.reported_status or Run(job.directory).status or {} for job in shown_jobs
        }
        self._has_started |= bool(self._live) or any(statuses.values()) or bool(self._ended_names)
        if self._live is not None:
            self._live.update(self._render_table(jobs, statuses, now_s), refresh=True)
            return
        for name, status in statuses.items():
            version = self._last_lines.get(name, (None, 0.0))[0]
            is_new_version = len(jobs) == 1 and status.get("evaluated_version") != version
            if status and (is_new_version or self._is_line_due(name, now_s)):
                self._last_lines[name] = (status.get("evaluated_version"), now_s)
                self._print_line(f"{name}: {describe_status(status)}")

    def _is_line_due(self, name: str, now_s: float) -> bool:
        line_time_s = self._last_lines.get(name, (None, self._start_time_s))[1]
        return now_s - line_time_s >= MAX_LINE_INTERVAL_S

    def _print_events(self, jobs: Sequence[ScheduledJob], job_count: int) -> None:
        for job in jobs:
            for reason in job.restart_reasons[self._restart_counts[job.name] :]:
                self._restart_counts[job.name] += 1
                self._print_line(f"{job.name}: restarting, because {reason}")
            if job_count > 1 and job.summary is not None and job.name not in self._ended_names:
                self._ended_names.add(job.name)
                count = f"[{len(self._ended_names)}/{job_count}]"
                self._print_line(f"{count} {job.name}: {describe_outcome(job.summary)}")

    def _render_table(
        self, jobs: Sequence[ScheduledJob], statuses: dict[str, dict[str, Any]], now_s: float
    ) -> Group:
        table = Table(*COLUMN_TITLES, box=None, pad_edge=False)
        for name, status in statuses.items():
            table.add_row(*(Text(cell) for cell in (name, *list_status_cells(status))))
        counts = Counter(job.state for job in jobs)
        states = ", ".join(f"{count} {state}" for state, count in sorted(counts.items()))
        if counts["ended"] == len(jobs):
            states = "finishing"
        heading = Text(f"{now_s - self._start_time_s:.0f} s: {states}")
        return Group(heading, table) if statuses else Group(heading)

    def _print_line(self, line: str) -> None:
        self._console.print(line, soft_wrap=True)
