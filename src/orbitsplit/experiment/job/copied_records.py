"""Lets the commands read a job whose only records are the copy of a worker's checkpoint."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from orbitsplit.experiment.job.output_directory import is_locked, lock_directory
from orbitsplit.records import layout
from orbitsplit.records.run import Run

if TYPE_CHECKING:
    from orbitsplit.verify import Verdict


@contextlib.contextmanager
def open_records(run_directory: Path) -> Iterator[Path]:
    """Yield `run_directory` or, if it has only a checkpoint's copy, a temporary run of that copy."""
    if not _has_only_copy(run_directory):
        yield run_directory
        return
    from orbitsplit.experiment.job.continuation.checkpoint_copy import (
        unpack_readable_copy,  # It imports NumPy.
    )

    with tempfile.TemporaryDirectory(prefix="orbitsplit-") as parent:
        directory = Path(parent, Path(os.path.abspath(run_directory)).name)
        if not unpack_readable_copy(run_directory, directory):  # The job's records replaced it.
            yield run_directory
            return
        _copy_metrics(run_directory, directory)
        with lock_directory(directory) if is_locked(run_directory) else contextlib.nullcontext():
            yield directory


def _has_only_copy(run_directory: Path) -> bool:
    has_copy = (run_directory / layout.CHECKPOINT_COPY_DIRECTORY).is_dir()
    return has_copy and not (run_directory / layout.RUN_FILE).exists()


def verify_run(
    path: str | os.PathLike[str], exact: bool = False, *, runs_code: bool = True
) -> "Verdict":
    """Judge one job. Raise InputError if `path` is not a readable run directory.

    `exact` has no effect: every version is recomputed exactly.
    Without `runs_code`, no file that the run names is executed, and P2 omits what needs one.
    """
    from orbitsplit import verify  # It imports NumPy.

    return verify.verify_run(path, runs_code=runs_code, open_records=open_records)


def _copy_metrics(source: Path, target: Path) -> None:
    """The launcher's metrics.csv is ahead of the checkpoint, so only its first rows apply."""
    with contextlib.suppress(FileNotFoundError):
        lines = (source / layout.METRICS_FILE).read_bytes().splitlines(keepends=True)
        version_count = len(Run(target).list_manifest_paths())
        (target / layout.METRICS_FILE).write_bytes(b"".join(lines[: 1 + version_count]))
