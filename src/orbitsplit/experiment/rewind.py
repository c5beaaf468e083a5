"""The request that a job discard the end of its history, for an extension or a fork.

The launcher writes it, and the job deletes it once its replay has reached that time.
"""

from pathlib import Path

import msgspec

from orbitsplit.experiment.output_directory import read_json, write_json
from orbitsplit.records.events import TrainingStopped
from orbitsplit.records.layout import REWIND_FILE
from orbitsplit.records.run import Run


class Rewind(msgspec.Struct):
    time_us: int  # the first that is discarded
    version_count: int | None = None  # if set, the other versions are discarded too
    fork_source: str | None = None


def read_rewind(run_directory: Path) -> Rewind | None:
    path = run_directory / REWIND_FILE
    return read_json(path, Rewind) if path.exists() else None


def write_rewind(run_directory: Path, rewind: Rewind) -> None:
    write_json(run_directory / REWIND_FILE, msgspec.to_builtins(rewind))


def request_extension(run_directory: Path) -> None:
    """Have the job discard its drain, if it has begun one."""
    stops = [row for row in Run(run_directory).read_events() if isinstance(row, TrainingStopped)]
    if stops and read_rewind(run_directory) is None:
        write_rewind(run_directory, Rewind(stops[0].time_us))
