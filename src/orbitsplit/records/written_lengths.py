"""How many bytes a running job has written to each history log, kept in the kernel's memory.

A kill leaves these lengths, and so does a disk that drops unsynced writes. So a resume can tell a
log that has lost rows from a client that never wrote them. Each length is the size of a sparse
file, and is updated after the log, so it is never too high.
"""

import contextlib
import hashlib
import os
import shutil
from pathlib import Path

from orbitsplit.records.layout import HISTORY_DIRECTORY


def get_length_directory(run_directory: Path) -> Path:
    digest = hashlib.sha256(os.fsencode(run_directory.resolve())).hexdigest()
    return Path(f"/dev/shm/orbitsplit-log-lengths-{os.getuid()}-{digest[:32]}")


def reset_written_lengths(run_directory: Path) -> None:
    """Begin a record without any length. No writer of the run is open."""
    delete_written_lengths(run_directory)
    with contextlib.suppress(OSError):  # A job must not fail for a record that only `verify` needs.
        get_length_directory(run_directory).mkdir(mode=0o700)


def delete_written_lengths(run_directory: Path) -> None:
    shutil.rmtree(get_length_directory(run_directory), ignore_errors=True)


def find_length_path(run_directory: Path, name: str) -> Path | None:
    """Return the file for the length of the log `name`, or None if that length is not recorded."""
    parent, _, file_name = name.partition("/")
    directory = _find_own_directory(run_directory) if parent == HISTORY_DIRECTORY else None
    return directory / file_name if directory else None


def record_written_length(length_path: Path, byte_count: int) -> None:
    with contextlib.suppress(OSError):  # The previous length is still not too high.
        try:
            os.truncate(length_path, byte_count)
        except FileNotFoundError:
            length_path.touch()
            os.truncate(length_path, byte_count)


def has_shortened_log(run_directory: Path) -> bool:
    """Return whether a history log is absent, or shorter than its writer left it."""
    directory = _find_own_directory(run_directory)
    for length_path in directory.iterdir() if directory else ():
        path = run_directory / HISTORY_DIRECTORY / length_path.name
        if (path.stat().st_size if path.exists() else 0) < length_path.stat().st_size:
            return True
    return False


def _find_own_directory(run_directory: Path) -> Path | None:
    """Any user can create an entry in `/dev/shm`, so another user's is ignored."""
    directory = get_length_directory(run_directory)
    with contextlib.suppress(OSError):
        if directory.lstat().st_uid == os.getuid():
            return directory
    return None
