"""One state of a run, for a reader that uses its files more than once while the job continues."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from orbitsplit.errors import InputError
from orbitsplit.records.generation import read_consistently
from orbitsplit.records.run import Run, load_run

Result = TypeVar("Result")


class RunSnapshot(Run):
    """Its results and its versions are fixed. The logs are read later, so they hold their causes."""

    def __init__(self, path: Path, is_checked: bool = True) -> None:
        super().__init__(path, is_checked)
        self._values: dict[str, Any] = {}
        for name in ("summary", "status"):  # Each is written after what follows it here.
            with contextlib.suppress(InputError):  # Its first use raises this again.
                self._get_value(name)
        self._metric_lines: bytes | None = None  # Parsed, they take ten times the memory.
        with contextlib.suppress(OSError, InputError):  # Likewise.
            self._read_metric_lines()
        self._manifest_paths = super().list_manifest_paths()

    @property
    def summary(self) -> dict[str, Any] | None:
        summary: dict[str, Any] | None = self._get_value("summary")
        return summary

    @property
    def status(self) -> dict[str, Any] | None:
        status: dict[str, Any] | None = self._get_value("status")
        return status

    def list_manifest_paths(self) -> list[Path]:
        return list(self._manifest_paths)

    def _read_metric_lines(self) -> bytes:
        if self._metric_lines is None:
            self._metric_lines = super()._read_metric_lines()
        return self._metric_lines

    def _get_value(self, name: str) -> Any:
        if name not in self._values:
            self._values[name] = getattr(super(), name)
        return self._values[name]


def apply_to_snapshot(path: str | os.PathLike[str], read: Callable[[Run], Result]) -> Result:
    """Return `read` of the run's snapshot. It is repeated if a continuation replaces the records.

    If `path` is itself a snapshot, the caller's own `apply_to_snapshot` does that.
    """
    if isinstance(path, RunSnapshot):
        return read(path)
    directory = (path if isinstance(path, Run) else load_run(path)).path
    return read_consistently(directory, lambda _: read(RunSnapshot(directory)))
