"""Outputs that appear only when they are complete."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records.files import rename_exclusively


@contextlib.contextmanager
def stage_output(path: Path, is_directory: bool = False) -> Iterator[Path]:
    """Yield a temporary path, which becomes `path` unless an exception is raised."""

    def check_absence() -> None:
        is_empty = is_directory and path.is_dir() and not any(path.iterdir())
        if os.path.lexists(path) and not is_empty:
            raise InputError(f"{path}: already exists, and is never overwritten")

    check_absence()
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        staging = tempfile.TemporaryDirectory(prefix=".orbitsplit-", dir=path.resolve().parent)
    except OSError as error:
        raise InputError(f"{path}: cannot be created: {error.strerror}") from error
    with staging as directory:
        staged_path = Path(directory, "output")
        if is_directory:
            staged_path.mkdir()
        yield staged_path
        check_absence()
        if path.is_dir():  # It may be the working directory, so it is not replaced.
            for entry in sorted(staged_path.iterdir()):
                shutil.move(entry, path)
        elif is_directory:
            staged_path.rename(path)
        else:
            rename_exclusively(staged_path, path)
