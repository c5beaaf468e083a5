"""Saves the files that the factories' code has created or changed in a workspace.

All state is in the workspace's private directory, so any process can save those of a killed task.
On a cluster's worker they go to an *outbox*, in batches that never change once they are visible.
"""

import contextlib
import errno
import fcntl
import hashlib
import io
import itertools
import json
import os
import shutil
import stat
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import IO

import msgspec

from orbitsplit.records.file_digests import TIME_STAMP_RESOLUTION_NS
from orbitsplit.records.files import sync_directory, write_atomically
from orbitsplit.records.layout import ARTIFACT_DIRECTORY
from orbitsplit.records.permissions import Access
from orbitsplit.records.private_directory import (
    NAME_PREFIX,
    list_private_directories,
    remove_orphans,
)
from orbitsplit.records.run_id import read_run_id
from orbitsplit.user_code.snapshot import STORE_KIND, copy_content, encode_json

WORKSPACE_KIND = "workspace"
ROOT_NAME = "root"  # in a workspace's directory: the copy of the launcher's `/`
# A modification time that no copied file has, and that any write changes
PLACEHOLDER_TIME_NS = 946_597_162 * 10**9
OUTSIDE_NAME = "_outside"  # the artifacts from outside `files.directory`, by their absolute paths
LINK_SUFFIX = ".symlink"  # of an artifact that holds the target of a symbolic link
_STATE_NAME = "artifacts.json"
_RECEIVED_NAME = "received"  # in a workspace's directory: the other machines' files, by machine

ChangeStamp = tuple[int, int, int]  # Unlike a record's stamp, it shows a write that keeps the time.


class ArtifactState(msgspec.Struct):
    destination: str  # a run directory or an outbox
    is_outbox: bool
    name: str  # ATTEMPT/MACHINE
    study_directory: str
    links: list[str]  # that the workspace has from its start
    # By path: the stamp, unless a later write could leave it equal, and the SHA-256.
    known_files: dict[str, tuple[ChangeStamp | None, str]] = {}
    placeholder_names: dict[str, list[str]] = {}  # by their directory
    run_id: str = ""  # of a destination that is a run directory


@dataclass
class Change:
    name: Path  # relative to `artifacts/ATTEMPT`
    stream: IO[bytes]
    access: Access
    digest: str = ""  # of the bytes that the caller has read, which it sets


def get_change_stamp(status: os.stat_result) -> ChangeStamp:
    return status.st_ino, status.st_mtime_ns, status.st_ctime_ns


def is_placeholder(path: str | Path) -> bool:
    """It opens nothing, which would fail the job."""
    with contextlib.suppress(OSError):
        return os.lstat(path).st_mtime_ns == PLACEHOLDER_TIME_NS
    return False


def is_copy(path: str) -> bool:
    return os.path.exists(path) and not is_placeholder(path)


def choose_attempt_number(run_directory: Path) -> int:
    names = [path.name for path in run_directory.glob(f"{ARTIFACT_DIRECTORY}/*")]
    return max(map(int, filter(str.isdecimal, names)), default=0) + 1


def read_state(workspace_directory: Path) -> ArtifactState | None:
    """Return None if the workspace's task keeps no files."""
    with contextlib.suppress(FileNotFoundError, ValueError):  # A power loss can empty the file.
        content = json.loads((workspace_directory / _STATE_NAME).read_bytes())
        return msgspec.convert(content, ArtifactState)
    return None


def write_state(workspace_directory: Path, state: ArtifactState) -> None:
    write_atomically(workspace_directory / _STATE_NAME, encode_json(state))


def save_artifacts(workspace_directory: Path, destination: Path | None = None) -> bool:
    """Copy and sync what has changed since the last call, unless it has another `destination`.

    Return False if there is such a file, but its run has been deleted or moved.
    """
    with (workspace_directory / "lock").open("ab") as lock, contextlib.ExitStack() as stack:
        fcntl.flock(lock, fcntl.LOCK_EX)
        state, output_directory = read_state(workspace_directory), None
        if not state or destination not in (None, Path(state.destination)):
            return True
        run_id = read_run_id(Path(state.destination), is_strict=False)
        known_files = dict(state.known_files)
        for change in iterate_changes(workspace_directory, state):
            if not state.is_outbox and run_id != state.run_id:
                return False
            output_directory = output_directory or stack.enter_context(_open_output(state))
            change.digest = install_file(
                change.stream, output_directory / change.name, change.access
            )
        stack.close()
        if state.known_files != known_files:
            write_state(workspace_directory, state)
        return True


def iterate_changes(workspace_directory: Path, state: ArtifactState) -> Iterator[Change]:
    """Yield each file that differs from `state.known_files`, and then update its entry there."""
    own_root, received_root = str(workspace_directory / ROOT_NAME), f"{workspace_directory}/"
    files = itertools.chain(  # Only the paths of the former are absolute.
        _iterate_files(own_root, "", 0o666, state.placeholder_names),
        _iterate_files(received_root, _RECEIVED_NAME, 0o666, {}),
    )
    for path, status, mode in files:
        stamp, digest = state.known_files.get(path, (None, ""))
        if stamp == get_change_stamp(status) or (
            stat.S_ISLNK(status.st_mode) and path in state.links
        ):
            continue
        is_recent = time.time_ns() - status.st_ctime_ns < TIME_STAMP_RESOLUTION_NS
        try:
            stream, suffix = _open_content(
                (own_root if path[0] == "/" else received_root) + path, status
            )
        except FileNotFoundError:
            continue
        with stream:
            if not digest or hashlib.file_digest(stream, "sha256").hexdigest() != digest:
                stream.seek(0)
                name = _get_artifact_name(path + suffix, state)
                yield (change := Change(name, stream, Access(mode)))
                digest = change.digest
        state.known_files[path] = None if is_recent else get_change_stamp(status), digest


def save_running_artifacts(destination: Path) -> None:
    for directory in list_private_directories(WORKSPACE_KIND):
        with contextlib.suppress(FileNotFoundError):  # Its task has saved them and ended.
            save_artifacts(directory, destination)


def remove_orphaned_workspaces(run_directory: Path | None = None) -> None:
    """Save the artifacts of killed tasks, and delete their and killed commands' private files.

    A workspace whose run has moved stays until a call names the run's new `run_directory`.
    """
    run_id = read_run_id(run_directory) if run_directory else None

    def save_orphan(workspace_directory: Path) -> None:
        if (state := read_state(workspace_directory)) is None:
            return
        if run_id and state.run_id == run_id:
            state.destination = str(run_directory)
            write_state(workspace_directory, state)
        # A joined command's own directory ends with it, and its successor repeats that work.
        is_temporary = state.destination.startswith(str(workspace_directory.parent / NAME_PREFIX))
        if not (save_artifacts(workspace_directory) or is_temporary):
            raise FileNotFoundError(f"run {state.run_id} is not at {state.destination}")

    remove_orphans(WORKSPACE_KIND, save_orphan)
    remove_orphans(STORE_KIND)


def install_file(stream: IO[bytes], path: Path, access: Access) -> str:
    """Replace `path` atomically, so that it survives a power loss. Return its SHA-256."""
    _create_directory(path.parent)
    temporary_path = path.with_name(f".{uuid.uuid4().hex}.tmp")
    try:
        digest = copy_content(stream, temporary_path, access, sync=True)
        if path.is_dir():
            _move_aside(path)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)
    return digest


def open_received_file(workspace_directory: Path, name: str, mode: int) -> IO[bytes]:
    """Open the copy of another machine's artifact, which the next `save_artifacts` stores."""
    if os.path.isabs(name) or ".." in name.split("/"):
        raise OSError(errno.EINVAL, "the artifact lies outside its directory", name)
    _create_directory((path := workspace_directory / _RECEIVED_NAME / name).parent)
    if path.is_dir():
        _move_aside(path)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    os.fchmod(descriptor, mode | 0o600)
    return open(descriptor, "r+b")


@contextlib.contextmanager
def open_batch(outbox: Path) -> Iterator[Path]:
    """Yield a directory for files by their paths in the run directory. Batches sort by their age."""
    staging = outbox / f".{uuid.uuid4().hex}"
    _create_directory(staging)
    descriptor = os.open(staging, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # Without this lock, it counts as abandoned.
        yield staging
        staging.rename(outbox / f"{time.time_ns():020d}{staging.name}")
        sync_directory(outbox)
    finally:
        shutil.rmtree(staging, ignore_errors=True)
        os.close(descriptor)


@contextlib.contextmanager
def _open_output(state: ArtifactState) -> Iterator[Path]:
    destination = Path(state.destination)
    with (open_batch if state.is_outbox else contextlib.nullcontext)(destination) as directory:
        yield directory / ARTIFACT_DIRECTORY / os.path.dirname(state.name)


def _create_directory(path: Path) -> None:
    if not path.is_dir():
        _create_directory(path.parent)
        if path.is_file():
            _move_aside(path)
        path.mkdir(exist_ok=True)
        sync_directory(path.parent)


def _move_aside(path: Path) -> None:
    """The code has replaced a saved file by a directory, or the reverse."""
    path.rename(f"{path}.replaced-{uuid.uuid4().hex[:6]}")


def _get_artifact_name(path: str, state: ArtifactState) -> Path:
    if not os.path.isabs(path):
        return Path(path).relative_to(_RECEIVED_NAME)
    is_inside = Path(path).is_relative_to(state.study_directory)
    name = Path(path).relative_to(state.study_directory) if is_inside else OUTSIDE_NAME + path
    return Path(os.path.basename(state.name), name)


def _open_content(path: str, status: os.stat_result) -> tuple[io.BytesIO | io.BufferedReader, str]:
    if stat.S_ISLNK(status.st_mode):
        return io.BytesIO(os.fsencode(os.readlink(path))), LINK_SUFFIX
    if not status.st_mode & stat.S_IRUSR:
        os.chmod(path, status.st_mode | stat.S_IRUSR)
    return open(path, "rb"), ""


def _iterate_files(
    root: str, directory: str, mode_mask: int, placeholder_names: dict[str, list[str]]
) -> Iterator[tuple[str, os.stat_result, int]]:
    """Yield each file with its mode, less the bits of those who cannot enter its directories.

    The code may delete any entry meanwhile. A listing of a placeholder would fail the job.
    """
    names = placeholder_names.get(directory, [])
    if not is_placeholder(root + directory):
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            names = os.listdir(root + directory)
    for path in (f"{directory}/{name}" for name in names if name != "__pycache__"):
        try:
            status = os.lstat(root + path)
        except (FileNotFoundError, NotADirectoryError):
            continue
        if stat.S_ISDIR(status.st_mode):
            search_mask = stat.S_IRWXU | 7 * (status.st_mode & (stat.S_IXGRP | stat.S_IXOTH))
            yield from _iterate_files(root, path, mode_mask & search_mask, placeholder_names)
        elif status.st_mtime_ns == PLACEHOLDER_TIME_NS:
            continue
        elif stat.S_ISREG(status.st_mode) or stat.S_ISLNK(status.st_mode):
            yield path, status, status.st_mode & mode_mask
