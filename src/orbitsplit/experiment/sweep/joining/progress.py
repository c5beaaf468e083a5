"""Copies each held job's growing `metrics.csv` to its command's directory, for `orbitsplit watch`.

Nothing is synced, and no job or result reads the copies.
"""

import contextlib
import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.records.files import write_volatile
from orbitsplit.records.layout import METRICS_FILE, PROGRESS_DIRECTORY, SCENARIO_FILE
from orbitsplit.records.permissions import create_shared_directory


class ProgressCopier:
    def __init__(self, command_directory: Path) -> None:
        self._directory = command_directory / PROGRESS_DIRECTORY
        self._positions: dict[str, tuple[int, int]] = {}  # by job: the source's inode and offset

    def copy_progress(self, job_directories: Mapping[str, Path]) -> None:
        """Update the copies of `job_directories`, by job name, and delete those of other jobs."""
        for name in self._positions.keys() - job_directories.keys():
            del self._positions[name]
            shutil.rmtree(self._directory / name, ignore_errors=True)
        for name, directory in job_directories.items():
            with contextlib.suppress(OSError):  # The job has not begun, or the next call retries.
                self._copy_new_rows(name, directory)

    def _copy_new_rows(self, name: str, job_directory: Path) -> None:
        target = self._directory / name
        with (job_directory / METRICS_FILE).open("rb") as source:
            status = os.fstat(source.fileno())
            inode, offset = self._positions.setdefault(name, (0, 0))
            if inode != status.st_ino or offset > status.st_size:  # A new attempt has replaced it.
                for directory in (*reversed(self._directory.parents[:2]), self._directory, target):
                    create_shared_directory(directory)
                write_volatile(target / SCENARIO_FILE, (job_directory / SCENARIO_FILE).read_bytes())
                write_volatile(target / METRICS_FILE, source.read())
                self._positions[name] = status.st_ino, source.tell()
            elif offset < status.st_size:
                with (target / METRICS_FILE).open("r+b") as copy:
                    source.seek(copy.seek(offset))
                    shutil.copyfileobj(source, copy)
                self._positions[name] = inode, source.tell()
