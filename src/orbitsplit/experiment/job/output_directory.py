"""Creating, locking and reopening the output directory of a run or a sweep."""

import contextlib
import errno
import fcntl
import fnmatch
import itertools
import json
import os
import shutil
import stat
import struct
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from orbitsplit.errors import InputError, JobError
from orbitsplit.records.files import sync_parent, write_atomically
from orbitsplit.records.layout import (
    ARTIFACT_DIRECTORY,
    CACHE_DIRECTORY,
    CHECKPOINT_DIRECTORY,
    CODE_SNAPSHOT_DIRECTORY,
    FIGURE_DIRECTORY,
    FIGURE_FORMATS,
    FIGURE_NAMES,
    INPUTS_FILE,
    JOB_DIRECTORY,
    KEPT_DEFAULTS_FILE,
    LEASE_DIRECTORY,
    LOCK_FILE,
    MEASURES_FILE,
    REPORT_FILE,
    RESULTS_FILE,
    RUN_FILE,
    RUN_ID_FILE,
    SCENARIO_FILE,
    STAGING_DIRECTORY,
    SUMMARY_FILE,
    SWEEP_FILE,
    VERSION_DIRECTORY,
    WORKSPACE_PLAN_FILE,
)
from orbitsplit.records.ownership import (
    get_temporary_target,
    list_entries,
    remove_empty_directories,
    remove_entries,
    remove_own_entries,
)
from orbitsplit.records.permissions import copy_file, permit_group_writes
from orbitsplit.records.record_reader import DamagedRecordError, embed_checksum, read_record
from orbitsplit.scenario import Scenario, format_scenario
from orbitsplit.scenario.files import is_utf8_text

Content = TypeVar("Content")

# The files of a run or a sweep that the launcher writes, and not a job.
_LAUNCHER_NAMES = (
    *(INPUTS_FILE, SCENARIO_FILE, KEPT_DEFAULTS_FILE, RUN_ID_FILE),
    *(SWEEP_FILE, RESULTS_FILE),
)
_FACTORY_NAMES = (CODE_SNAPSHOT_DIRECTORY, ARTIFACT_DIRECTORY, WORKSPACE_PLAN_FILE)
_EARLY_DIRECTORIES = (VERSION_DIRECTORY, CHECKPOINT_DIRECTORY)

# `struct flock` for a write lock on the whole file. Open file description locks exclude other
# threads too, end with their process, and can be queried without being acquired.
_FLOCK = struct.Struct("hhqqi4x")
_WRITE_LOCK = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
_READ_LOCK = _FLOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, 0, 0, 0)
_held_locks: dict[Path, int] = {}  # the inode of each lock file that this process holds


@dataclass
class OutputDirectory:
    cache_directory: Path  # It is deleted when the command ends.
    # While this is set, an InputError removes a new directory. Clear it before a job starts.
    is_disposable: bool = True


@contextlib.contextmanager
def lock_directory(directory: Path, is_shared: bool = False) -> Iterator[None]:
    """Hold the launcher's lock on `directory`. Raise InputError if another launcher holds it.

    Any number of launchers can hold it if each `is_shared`.
    """
    path = directory / LOCK_FILE
    while True:
        with path.open("a+b") as stream:
            try:
                fcntl.fcntl(stream, fcntl.F_OFD_SETLK, _READ_LOCK if is_shared else _WRITE_LOCK)
            except OSError as error:
                if error.errno in (errno.EAGAIN, errno.EACCES):
                    raise InputError(f"{directory} is in use by another launcher") from error
                raise
            status = os.fstat(stream.fileno())
            if not os.path.samestat(status, path.stat()):  # Its last holder has replaced it.
                continue
            if status.st_nlink <= 1:
                _held_locks[path] = status.st_ino
                permit_group_writes(path)
                try:
                    yield
                finally:
                    if _held_locks.get(path) == status.st_ino:
                        del _held_locks[path]
                return
            write_atomically(path, b"")  # A copy from `cp -al` must not share the lock.


def share_job_files(directory: Path) -> None:
    """Let a group that may write a sweep's job continue it. The user's own files keep their modes."""
    with contextlib.suppress(OSError):
        if not directory.stat().st_mode & stat.S_IWGRP or is_replaced(directory):
            return
        entries = list_entries(directory)
        for name in (*entries.shared_directories, *entries.own, LOCK_FILE, *_FACTORY_NAMES):
            permit_group_writes(directory / name)
        for name in (*entries.own, *_FACTORY_NAMES):
            for path in sorted((directory / name).rglob("*")):
                if name != ARTIFACT_DIRECTORY or path.is_dir():
                    permit_group_writes(path)


def resolve_output_path(path: str | os.PathLike[str]) -> Path:
    """Return a path that names the same directory even if a symbolic link gets a new target.

    A sweep's job stays in its `jobs/`, whose sweep it belongs to. A dangling link stays too.
    """
    path = Path(path).absolute()
    if path.parent.name == JOB_DIRECTORY:
        return resolve_output_path(path.parents[1]) / JOB_DIRECTORY / path.name
    return path.resolve() if os.path.exists(path) else resolve_output_path(path.parent) / path.name


def is_replaced(directory: Path) -> bool:
    """Return whether this process has locked `directory`, but that path now has another's lock file."""
    path = directory / LOCK_FILE
    with contextlib.suppress(KeyError, OSError):
        return _held_locks[path] != path.stat().st_ino
    return False


def require_own_directory(directory: Path) -> None:
    """It precedes each access to a locked directory that follows a wait."""
    if is_replaced(directory):
        raise JobError(
            f"{directory} was moved or deleted during this command, and another one has used that "
            "path. It is left unchanged. Resume the moved directory under its new path."
        )


def is_locked(directory: Path) -> bool:
    """Return whether a live launcher is using `directory`."""
    try:
        with (directory / LOCK_FILE).open("rb") as stream:
            answer = fcntl.fcntl(stream, fcntl.F_OFD_GETLK, _WRITE_LOCK)
    except (FileNotFoundError, NotADirectoryError):
        return False
    return bool(_FLOCK.unpack(answer)[0] != fcntl.F_UNLCK)


def require_unlocked_sweep(job_directory: Path) -> None:
    """Raise InputError if `job_directory` belongs to a live sweep, which has decided its course.

    The caller has locked the job. A sweep locks itself before it looks at its jobs' locks.
    """
    for directory in list_sweep_directories(job_directory):
        if is_locked(directory):
            raise InputError(f"{job_directory} is in use by the launcher of the sweep {directory}")


def list_sweep_directories(job_directory: Path) -> list[Path]:
    """Return the directories in whose jobs/ it is, as named or with its symbolic links resolved."""
    paths = (Path(os.path.abspath(job_directory)), job_directory.resolve())
    return [path.parent.parent for path in paths if path.parent.name == JOB_DIRECTORY]


def require_empty_directory(directory: Path, hint: str = "") -> None:
    """Raise InputError unless `directory` is absent or empty."""
    if directory.exists() and (not directory.is_dir() or _list_entries(directory)):
        raise InputError(f"output directory {directory} already exists and is not empty{hint}")


def is_run_directory(directory: Path) -> bool:
    """Return whether a launcher began a run in `directory`. A file's name does not prove that."""
    if not (directory / INPUTS_FILE).is_file():
        return False
    if _has_keys(directory / RUN_FILE, "format_version", "satellite_count"):
        return True
    # Before run.json, a run has the lock file and perhaps a fork's versions or a checkpoint's copy.
    return _has_keys(directory / INPUTS_FILE, "stop.max_versions") and (
        (directory / LOCK_FILE).exists()
        or any(list_entries(directory, name).own for name in _EARLY_DIRECTORIES)
    )


@contextlib.contextmanager
def open_output_directory(
    directory: Path, can_reopen: Callable[[Path], bool], hint: str
) -> Iterator[OutputDirectory]:
    """Create and lock `directory`. One with content is accepted only if `can_reopen` it."""
    with (
        contextlib.ExitStack() as after_unlock,
        lock_output_directory(directory, can_reopen, hint) as created_paths,
    ):
        # Another launcher may have run before the lock was taken.
        is_reopened = _check_content(directory, can_reopen, hint)
        cache_directory = directory / CACHE_DIRECTORY
        shutil.rmtree(cache_directory, ignore_errors=True)
        cache_directory.mkdir()
        output = OutputDirectory(cache_directory)
        try:
            yield output
        except InputError:
            if output.is_disposable and not (is_reopened or is_replaced(directory)):
                _clear_run_directory(directory)
                remove_entries(directory, _FACTORY_NAMES)
                remove_entries(directory, (*_LAUNCHER_NAMES, CACHE_DIRECTORY, LOCK_FILE))
                # On NFS, the deleted lock file has a hidden name until it is closed.
                after_unlock.callback(remove_empty_directories, created_paths)
            raise
        else:
            require_own_directory(directory)
        finally:
            if not is_replaced(directory):
                shutil.rmtree(cache_directory, ignore_errors=True)


@contextlib.contextmanager
def lock_output_directory(
    directory: Path, can_reopen: Callable[[Path], bool], hint: str, is_shared: bool = False
) -> Iterator[list[Path]]:
    """Like `open_output_directory`, without a cache. Yield the directories that it has created."""
    if not is_utf8_text(str(directory)):
        raise InputError(
            f"output directory {os.fsencode(directory)!r}: the path is not valid UTF-8"
        )
    with contextlib.ExitStack() as stack:
        try:
            _check_content(directory, can_reopen, hint)
            created_paths = [path for path in (directory, *directory.parents) if not path.exists()]
            directory.mkdir(parents=True, exist_ok=True)
            for path in created_paths:
                sync_parent(path)
            stack.enter_context(lock_directory(directory, is_shared))
        except OSError as error:
            raise InputError(f"cannot use output directory {directory}: {error}") from error
        yield created_paths


def _check_content(directory: Path, can_reopen: Callable[[Path], bool], hint: str) -> bool:
    """Return whether `directory` is reopened. Another command may be filling it meanwhile."""
    try:
        require_empty_directory(directory, hint)
    except InputError:
        if can_reopen(directory):
            return True
        raise
    return False


def _clear_run_directory(directory: Path) -> None:
    """Delete what an attempt has written."""
    # First, so that no remainder is valid.
    remove_entries(directory, (SUMMARY_FILE, RUN_FILE, STAGING_DIRECTORY))
    remove_own_entries(directory)


def initialize_run_directory(
    directory: Path, scenario: Scenario, inputs: Mapping[str, str]
) -> None:
    """Discard any earlier attempt, and write the files that a job starts from."""
    _clear_run_directory(directory)
    write_settings(directory, scenario, inputs)


def write_settings(directory: Path, scenario: Scenario, inputs: Mapping[str, str]) -> None:
    if not (directory / INPUTS_FILE).exists():  # `rm -r RUN/*` leaves the hidden files.
        (directory / RUN_ID_FILE).unlink(missing_ok=True)
    write_checked_json(directory / INPUTS_FILE, inputs)
    write_scenario(directory, scenario)


def copy_settings(source: Path, target: Path) -> None:
    for name in (INPUTS_FILE, SCENARIO_FILE, KEPT_DEFAULTS_FILE):
        if (source / name).exists():
            shutil.copyfile(source / name, target / name)
    if (snapshot := source / CODE_SNAPSHOT_DIRECTORY).exists():
        shutil.copytree(
            snapshot, target / snapshot.name, copy_function=copy_file, dirs_exist_ok=True
        )


def remove_temporary_files(directory: Path, is_complete: bool = False) -> None:
    """Delete the files that killed writers left in a run or a sweep. No writer is running.

    The last attempt of a job that `is_complete` began with this call, so its disks are not searched.
    """
    entries = list_entries(directory)
    names = [name for name in entries.foreign if get_temporary_target(name) in _LAUNCHER_NAMES]
    for name in entries.own:
        if get_temporary_target(os.path.basename(name)):
            names.append(name)
        for parent, *children in () if is_complete else os.walk(f"{directory}/{name}"):
            for child in fnmatch.filter(itertools.chain(*children), ".*.tmp"):
                names.append(os.path.relpath(f"{parent}/{child}", directory))
    for name in (ARTIFACT_DIRECTORY, CODE_SNAPSHOT_DIRECTORY):  # The user's code may write others.
        paths = (directory / name).rglob(f".{'[0-9a-f]' * 32}.tmp")
        names += (str(path.relative_to(directory)) for path in paths)
    remove_entries(directory, [*names, WORKSPACE_PLAN_FILE])


def remove_report(directory: Path) -> None:
    """Delete the report of a run or sweep whose results change. The user's own figures stay."""
    for name in list_report_names():
        (directory / name).unlink(missing_ok=True)


def list_report_names() -> list[str]:
    figures = itertools.product(FIGURE_NAMES, FIGURE_FORMATS)
    return [
        MEASURES_FILE,
        REPORT_FILE,
        *(f"{FIGURE_DIRECTORY}/{'.'.join(item)}" for item in figures),
    ]


def write_scenario(directory: Path, scenario: Scenario, sync: bool = True) -> None:
    write_atomically(
        directory / SCENARIO_FILE, embed_checksum(format_scenario(scenario).encode()), sync
    )


def read_json(path: Path, content_type: type[Content]) -> Content:
    """Raise InputError if the file is unreadable, has another type, or differs from its checksum."""
    try:
        return msgspec.convert(json.loads(read_record(path.parent, path.name)), content_type)
    except DamagedRecordError:
        raise
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise InputError(f"{path}: {error}") from error


def write_json(path: Path, content: object) -> None:
    write_atomically(path, _format_json(content), sync=True)


def write_checked_json(path: Path, content: Mapping[str, object]) -> None:
    """Write a file that a command will read again, with an embedded checksum."""
    write_atomically(path, embed_checksum(_format_json(content)), sync=True)


def _format_json(content: object) -> bytes:
    return json.dumps(content, indent=2, default=str).encode() + b"\n"


def _has_keys(path: Path, *keys: str) -> bool:
    """A damaged file still shows that the directory is a run's."""
    with contextlib.suppress(OSError, ValueError, AttributeError):
        return bool(json.loads(path.read_bytes()).keys() >= set(keys))
    return False


def _list_entries(directory: Path) -> list[Path]:
    """List `directory` without what a launcher that was killed before its first write leaves."""
    paths = list(directory.iterdir())
    if not (directory / LOCK_FILE).exists():
        return paths
    return [
        path
        for path in paths
        if path.name not in (LOCK_FILE, RUN_ID_FILE, CACHE_DIRECTORY, LEASE_DIRECTORY)
        and not get_temporary_target(path.name)
    ]
