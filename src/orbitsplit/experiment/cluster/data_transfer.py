"""Sends a directory or a large file to a worker in blocks, once for all jobs of a command."""

import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.cluster import tasks
from orbitsplit.experiment.cluster.inputs import MAX_RETAINED_BYTE_COUNT, InputFile
from orbitsplit.records.file_digests import hash_content, list_blocks, read_block
from orbitsplit.user_code.input_check import format_change


def is_streamed(file: InputFile) -> bool:
    """A smaller file is one message, of which the launcher keeps a copy."""
    is_large = os.path.isfile(file.path) and os.path.getsize(file.path) > MAX_RETAINED_BYTE_COUNT
    return bool(file.key) and (is_large or os.path.isdir(file.path))


def send_data(
    file: InputFile,
    session_id: str,
    call_function: Callable[..., Any],
    send_bytes: Callable[[bytes], Any],
) -> str:
    """Return its path on the worker. Raise InputError unless the content has `file.digest`."""
    path: str = call_function(find_data, session_id, file.digest)
    if path:
        return path
    change = InputError(format_change(file.key, file.path))

    def read_input(function: Callable[..., Any], *arguments: object) -> Any:
        try:
            return function(*arguments)
        except OSError as error:  # It would count as the worker's loss.
            raise change from error

    for name, offset in read_input(list_blocks, file.path):
        content = send_bytes(read_input(read_block, file.path / name, offset))
        call_function(write_block, session_id, file.digest, os.fsencode(name), offset, content)
    if not (path := str(call_function(install_data, session_id, file.digest))):
        raise change
    return path


def find_data(session_id: str, digest: str) -> str:
    """Return the complete copy's path, or else discard what an interrupted transfer has left."""
    path, staging = _get_paths(session_id, digest)
    shutil.rmtree(staging.parent, ignore_errors=True)
    return str(path) if path.exists() else ""


def write_block(session_id: str, digest: str, name: bytes, offset: int, content: bytes) -> None:
    path = _get_paths(session_id, digest)[1] / os.fsdecode(name)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    with path.open("r+b") as stream:
        stream.seek(offset)
        stream.write(content)


def install_data(session_id: str, digest: str) -> str:
    """Return the copy's path, or an empty string if its content is wrong."""
    path, staging = _get_paths(session_id, digest)
    if not staging.exists():  # a directory without files
        staging.mkdir(parents=True)
    return str(staging.rename(path)) if hash_content(staging) == digest else ""


def _get_paths(session_id: str, digest: str) -> tuple[Path, Path]:
    """Return those of the complete copy, and of the one that is being written."""
    directory = tasks.wait_for_session(session_id).directory / "data"
    return directory / digest, directory / f"partial-{digest}" / "content"
