"""The paths that the factories' code has written during one command, on one machine.

A process records a path before it writes, so that no other takes that write for the user's edit.
"""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.records.file_digests import hash_if_readable
from orbitsplit.records.opened_files import WRITTEN, list_opened_files

_LOG_NAME = "written-paths"  # It is deleted with its directory, when the command ends.


def record_written_path(directory: Path, path: str) -> None:
    with contextlib.suppress(FileNotFoundError), (directory / _LOG_NAME).open("ab", 0) as stream:
        stream.write(_encode_path(path))


def is_written_path(directory: Path, path: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return _encode_path(path) in (directory / _LOG_NAME).read_bytes()
    return False


def find_overwritten_inputs(inputs: Mapping[str, str], directory: Path) -> dict[str, str]:
    """Return `WRITTEN` for each opened file of `inputs` that a job's code has changed since."""
    return {
        file.key: WRITTEN
        for file in list_opened_files(inputs)
        if file.digest != WRITTEN
        and file.digest != hash_if_readable(Path(file.path))
        and is_written_path(directory, os.path.abspath(file.path))
    }


def _encode_path(path: str) -> bytes:
    return b"\0%b\0" % os.fsencode(path)
