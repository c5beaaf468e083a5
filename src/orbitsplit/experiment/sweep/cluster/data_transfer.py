"""Sends a job's input files and directories to a worker in blocks, once for all jobs of a command."""

import contextlib
import os
import shutil
import uuid
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from orbitsplit.errors import InputError
from orbitsplit.experiment.sweep.cluster import tasks
from orbitsplit.experiment.sweep.cluster.inputs import InputFile, retain_input
from orbitsplit.records.file_digests import hash_content, list_blocks, read_block
from orbitsplit.user_code.input_check import format_change

# Each worker has an equal share for its one block in flight, so that a silent one blocks no other.
MAX_INPUT_BYTE_COUNT = 64 << 20
MIN_BLOCK_BYTE_COUNT = 1 << 20
STAGING_PREFIX = "partial-"


@dataclass
class InputSender:
    """Only one at a time may send to a worker."""

    session_id: str
    call_function: Callable[..., Any]
    send_bytes: Callable[[bytes], Any]
    worker_count: int

    def send_files(self, files: Mapping[str, InputFile], cache_directory: Path) -> dict[str, str]:
        """Return each one's path on the worker. Raise InputError if its recorded content is gone."""
        paths: dict[str, str] = {}
        if files:
            paths = self.call_function(find_data, self.session_id, list(files))
        for name in files.keys() - paths.keys():
            file = files[name]
            for source in (retain_input(file, cache_directory), file.path):
                with contextlib.suppress(InputError):
                    paths[name] = self._send_content(source, name, file.digest)
                    break
            else:
                raise InputError(format_change(file.key or "the snapshot", file.path))
        return paths

    def _send_content(self, source: Path, name: str, digest: str) -> str:
        staging = self.session_id, f"{STAGING_PREFIX}{uuid.uuid4().hex}"
        byte_count = max(MAX_INPUT_BYTE_COUNT // max(self.worker_count, 2), MIN_BLOCK_BYTE_COUNT)
        for entry, offset in _read_input(list_blocks, source, byte_count):
            content = self.send_bytes(_read_input(read_block, source / entry, offset, byte_count))
            self.call_function(write_block, *staging, os.fsencode(entry), offset, content)
        return str(self.call_function(install_data, *staging, name, digest))


def find_data(session_id: str, names: list[str]) -> dict[str, str]:
    """Return the paths of the complete copies, and discard what an interrupted transfer has left."""
    directory = tasks.wait_for_session(session_id).directory
    for staging in directory.glob(f"{STAGING_PREFIX}*"):
        shutil.rmtree(staging, ignore_errors=True)
    paths = {name: _get_input_path(directory, name) for name in names}
    return {name: str(path) for name, path in paths.items() if path.exists()}


def write_block(session_id: str, staging: str, entry: bytes, offset: int, content: bytes) -> None:
    path = tasks.wait_for_session(session_id).directory / staging / "content" / os.fsdecode(entry)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    with path.open("r+b") as stream:
        stream.seek(offset)
        stream.write(content)


def install_data(session_id: str, staging: str, name: str, digest: str) -> str:
    """Return the copy's path. Raise InputError unless its content has `digest`."""
    directory = tasks.wait_for_session(session_id).directory
    if not (content := directory / staging / "content").exists():  # a directory without files
        content.mkdir(parents=True)
    if hash_content(content) != digest:
        raise InputError(f"{name} does not have the SHA-256 {digest}")
    (path := _get_input_path(directory, name)).parent.mkdir(parents=True, exist_ok=True)
    return str(content.rename(path))


def _get_input_path(session_directory: Path, name: str) -> Path:
    """`name` is relative to a task's directory, which is in the session's."""
    return Path(os.path.normpath(session_directory / "task" / name))


def _read_input(function: Callable[..., Any], *arguments: object) -> Any:
    try:
        return function(*arguments)
    except OSError as error:  # It would count as the worker's loss.
        raise InputError(str(error)) from error
