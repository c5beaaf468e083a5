"""The request that a job discard the end of its history, for an extension or a fork, or
because an input file changed while it ran.

The launcher writes it, and the job deletes it once its replay has reached that time.
"""

import contextlib
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.output_directory import read_json, write_checked_json
from orbitsplit.records.checksums import ignore_absence
from orbitsplit.records.events import BATTERIES_DEPLETED, TrainingStopped
from orbitsplit.records.layout import INPUTS_FILE, REWIND_FILE, RUN_FILE
from orbitsplit.records.run import Run
from orbitsplit.units import to_microseconds, to_seconds


class Rewind(msgspec.Struct):
    time_us: int  # the first that is discarded
    version_count: int | None = None  # if set, the other versions are discarded too
    fork_source: str | None = None
    keeps_version_at_time: bool = False  # a version that commits at `time_us` is the final one
    source_info: dict[str, Any] = {}  # the source's run.json, if the fork has its checkpoints


def read_rewind(run_directory: Path) -> Rewind | None:
    path = run_directory / REWIND_FILE
    return read_json(path, Rewind) if path.exists() else None


def read_source_info(run_directory: Path) -> dict[str, Any]:
    return rewind.source_info if (rewind := read_rewind(run_directory)) else {}


def write_rewind(run_directory: Path, rewind: Rewind) -> None:
    write_checked_json(run_directory / REWIND_FILE, msgspec.to_builtins(rewind))


def find_stop(run: Run) -> TrainingStopped | None:
    return next((row for row in run.read_events() if isinstance(row, TrainingStopped)), None)


def request_extension(run_directory: Path) -> None:
    """Have the job discard its drain, if it has begun one."""
    run = Run(run_directory)
    if (stop := find_stop(run)) and read_rewind(run_directory) is None:
        # The user may have raised the limit in scenario.toml.
        inputs = read_json(run_directory / INPUTS_FILE, dict[str, str])
        is_at_limit = stop.reason == "max_time" and (
            to_seconds(stop.time_us) <= float(inputs.get("stop.max_time_s", 0))
        )
        is_kept = is_at_limit or stop.reason == BATTERIES_DEPLETED
        write_rewind(run_directory, Rewind(stop.time_us, keeps_version_at_time=is_kept))


def read_kept_commit_times_us(run: Run, rewind: Rewind | None) -> dict[int, int]:
    """Return, by number, the commit time of each version that `rewind` does not discard.

    A version that the reader has logged counts even if its files have been deleted.
    """
    times_us = {number: row.time_us for number, row in run.read_adoptions().items()}
    for number in sorted({int(path.stem) for path in run.list_manifest_paths()} - times_us.keys()):
        times_us[number] = to_microseconds(run.read_manifest(number)["time_s"])
    return {
        number: time_us
        for number, time_us in times_us.items()
        if rewind is None
        or (
            time_us < rewind.time_us + rewind.keeps_version_at_time
            and (rewind.version_count is None or number < rewind.version_count)
        )
    }


def count_seen_versions(run: Run) -> int:
    """Return the number of versions that the job has committed, whether or not it has their files."""
    numbers = [int(path.stem) for path in run.list_manifest_paths()]
    rewind = read_rewind(run.path)
    # A fork has the whole log of its source's reader until its replay has caught up.
    if (run.path / RUN_FILE).exists() and not (rewind and rewind.fork_source):
        with contextlib.suppress(InputError), ignore_absence():  # A replay rewrites a damaged log.
            numbers += run.read_adoptions()
    return max(numbers, default=-1) + 1
