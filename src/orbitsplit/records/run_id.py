"""A run's identity. It owns what lies outside the run directory: workspaces, and files on workers.

The file also has its own inode and its directory's, which a rename keeps and a copy does not. It is
created when a job first leaves files elsewhere, and enters no digest.
"""

import contextlib
import os
import uuid
from pathlib import Path

from orbitsplit.records.files import sync_directory, write_atomically
from orbitsplit.records.layout import INPUTS_FILE, RUN_ID_FILE


def read_run_id(run_directory: Path, is_strict: bool = True) -> str | None:
    """Return None if there is no run, and an empty string if it has yet to claim an identity.

    Unless `is_strict`, only the directory's inode counts, which cannot change while the run is locked.
    """
    if not os.path.exists(run_directory / INPUTS_FILE):
        return None
    return _read_directory_id(run_directory, is_strict)


def _read_directory_id(run_directory: Path, is_strict: bool = True) -> str:
    with contextlib.suppress(OSError, ValueError):
        run_id, *inodes = (run_directory / RUN_ID_FILE).read_text().split()
        if inodes[: 1 + is_strict] == _format_inodes(run_directory).split()[: 1 + is_strict]:
            return uuid.UUID(run_id).hex
    return ""


def claim_run_id(run_directory: Path) -> str:
    """Return the run's identity. A new run, a fork or a copy gets a new one. Hold the run's lock."""
    return read_run_id(run_directory) or _create_directory_id(run_directory)


def claim_directory_id(directory: Path) -> str:
    """Like `claim_run_id`, for a directory that is no run."""
    return _read_directory_id(directory) or _create_directory_id(directory)


def _create_directory_id(run_directory: Path) -> str:
    path, run_id = run_directory / RUN_ID_FILE, uuid.uuid4().hex
    write_atomically(path, b"")  # A copy from `cp -al` shares the former inode.
    with path.open("w") as stream:
        print(run_id, _format_inodes(run_directory), file=stream, flush=True)
        os.fsync(stream.fileno())
    sync_directory(run_directory)
    return run_id


def _format_inodes(run_directory: Path) -> str:
    """The device's number is not in it, because that can change with a reboot or an NFS client."""
    return f"{run_directory.stat().st_ino} {(run_directory / RUN_ID_FILE).stat().st_ino}"
