"""The directory in which a Dask worker keeps jobs' code and disks. No other user can write to it."""

import contextlib
import os
import stat
from pathlib import Path

from orbitsplit.errors import JobError
from orbitsplit.experiment.store.locations import list_trusted_user_ids

SCRATCH_NAME = "orbitsplit"
_ADVICE = "start the worker with a --local-directory of its own user"


class ScratchError(JobError):
    """A worker cannot create its files, as on a full disk. Other workers can still run the jobs."""


def prepare_scratch_directory(parent_directory: Path) -> Path:
    """Return a private directory in `parent_directory`. A second user's has that user's id."""
    parent_directory = parent_directory.resolve()  # Another user may own a symbolic link.
    paths = [parent_directory / name for name in (f"{SCRATCH_NAME}-{os.geteuid()}", SCRATCH_NAME)]
    try:
        _check_ancestors(parent_directory)
        if not any(map(_is_private, paths)):
            with contextlib.suppress(FileExistsError):
                paths[0 if os.path.lexists(paths[1]) else 1].mkdir(mode=0o700)
        for path in filter(_is_private, paths):
            if (
                stat.S_IMODE(path.stat().st_mode) != 0o700
            ):  # A read-only disk still has its results.
                path.chmod(0o700)  # One that its user has created may be readable.
            return path
    except OSError as error:
        advice = f"; {_ADVICE}" if isinstance(error, PermissionError) else ""
        raise ScratchError(f"{error}{advice}") from error
    raise JobError(f"other users can write to {paths[1]} and {paths[0]}; {_ADVICE}")


def _is_private(path: Path) -> bool:
    try:
        status = path.lstat()
    except FileNotFoundError:
        return False
    is_own_directory = stat.S_ISDIR(status.st_mode) and status.st_uid == os.geteuid()
    return is_own_directory and not status.st_mode & (stat.S_IWGRP | stat.S_IWOTH)


def _check_ancestors(directory: Path) -> None:
    """Whoever can rename a directory's entries can replace the scratch directory below it."""
    for path in (directory, *directory.parents):
        status = path.stat()
        if status.st_uid not in list_trusted_user_ids():
            raise JobError(f"{path} belongs to user {status.st_uid}; {_ADVICE}")
        if status.st_mode & (stat.S_IWOTH | stat.S_ISVTX) == stat.S_IWOTH:
            raise JobError(f"any user can replace the entries of {path}; {_ADVICE}")
