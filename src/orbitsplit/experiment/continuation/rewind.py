"""The request that a job discard the end of its history, for an extension or a fork, or
because an input file changed while it ran.

The launcher writes it, and the job deletes it once its replay has reached that time.
"""

from pathlib import Path

import msgspec

from orbitsplit.experiment.output_directory import read_json, write_json
from orbitsplit.records.events import TrainingStopped
from orbitsplit.records.layout import REWIND_FILE
from orbitsplit.records.run import Run
from orbitsplit.units import to_microseconds


class Rewind(msgspec.Struct):
    time_us: int  # the first that is discarded
    version_count: int | None = None  # if set, the other versions are discarded too
    fork_source: str | None = None


def read_rewind(run_directory: Path) -> Rewind | None:
    path = run_directory / REWIND_FILE
    return read_json(path, Rewind) if path.exists() else None


def write_rewind(run_directory: Path, rewind: Rewind) -> None:
    write_json(run_directory / REWIND_FILE, msgspec.to_builtins(rewind))


def find_stop(run: Run) -> TrainingStopped | None:
    return next((row for row in run.read_events() if isinstance(row, TrainingStopped)), None)


def request_extension(run_directory: Path) -> None:
    """Have the job discard its drain, if it has begun one."""
    if (stop := find_stop(Run(run_directory))) and read_rewind(run_directory) is None:
        write_rewind(run_directory, Rewind(stop.time_us))


def read_kept_commit_times_us(run: Run, rewind: Rewind | None) -> dict[int, int]:
    """Return, by number, the commit time of each stored version that `rewind` does not discard."""
    items = [
        (number, to_microseconds(time_s)) for number, time_s in run.read_commit_times_s().items()
    ]
    if rewind:
        items = [item for item in items if item[1] < rewind.time_us][: rewind.version_count]
    return dict(items)


def create_undo_rewind(run_directory: Path) -> Rewind:
    """Return the rewind that discards every version that the job's next attempt will add."""
    times_us = read_kept_commit_times_us(Run(run_directory), read_rewind(run_directory)).values()
    return Rewind(max(times_us, default=-1) + 1, len(times_us))
