"""Lets a reader of a live run notice that a continuation has moved or replaced its records.

A running job only adds to its files. The run's generation changes when a replay begins or ends, when
the job ends or is continued, and when a worker's result is installed.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from orbitsplit.errors import InputError
from orbitsplit.records import layout

MAX_READ_COUNT = 20
# Their content changes within a generation, so only their inodes count.
_GROWING_NAMES = (
    layout.EVENT_LOG,
    layout.HISTORY_DIRECTORY,
    layout.LINK_DIRECTORY,
    layout.NODE_DIRECTORY,
)
_FIXED_NAMES = (
    layout.BACKUP_DIRECTORY,
    layout.STAGING_DIRECTORY,
    layout.SCENARIO_FILE,
    layout.SUMMARY_FILE,
    layout.REPLAY_FAILURE_FILE,
)
Generation = tuple[tuple[int, int] | None, ...]
Result = TypeVar("Result")


def read_generation(run_directory: Path) -> Generation:
    def read_stamp(name: str) -> tuple[int, int] | None:
        try:
            status = os.stat(f"{run_directory}/{name}")
        except OSError:
            return None
        return status.st_ino, status.st_mtime_ns if name in _FIXED_NAMES else 0

    return tuple(map(read_stamp, (*_GROWING_NAMES, *_FIXED_NAMES)))


def read_consistently(run_directory: Path, read: Callable[[Generation], Result]) -> Result:
    """Repeat `read` until the generation, which is its argument, stays the same during a call."""
    for _ in range(MAX_READ_COUNT):
        generation = read_generation(run_directory)
        try:
            result = read(generation)
        except Exception:  # A mixture of two generations can cause any error.
            if read_generation(run_directory) == generation:
                raise
        else:
            if read_generation(run_directory) == generation:
                return result
    raise InputError(
        f"{run_directory}: its job replaced its records during each of {MAX_READ_COUNT} reads"
    )
