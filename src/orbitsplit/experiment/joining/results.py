"""Moves a job's directory between the output directory and a command's local disk.

A result is staged under its epoch, and counts once the journal has its entry. Any command then
installs it. Each step is a `rename` that fails if it is repeated, however much later.
"""

import contextlib
import errno
import os
import shutil
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.joining.journal import Lease, Published
from orbitsplit.records import layout
from orbitsplit.records.files import link_or_copy_file, sync_directory, sync_tree
from orbitsplit.records.ownership import list_entries, remove_entries

RESULT_NAME = "result"
# The job's former directory. It is never empty again, so that no later one can be renamed to it.
PREVIOUS_NAME = "previous"
_TOMBSTONE_NAME = ".replaced"
_RENAME_REFUSALS = (errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.EISDIR, errno.ENOTDIR)
# Entries that the launcher writes. A result has the current ones.
_SETTING_NAMES = (
    *(layout.INPUTS_FILE, layout.SCENARIO_FILE, layout.KEPT_DEFAULTS_FILE, layout.LOCK_FILE),
    *(layout.CODE_SNAPSHOT_DIRECTORY, layout.STAGING_DIRECTORY, layout.WORKSPACE_PLAN_FILE),
)
_NUMBERED_NAMES = (layout.ARTIFACT_DIRECTORY, layout.SUPERSEDED_DIRECTORY)  # An attempt adds one.


def get_job_epochs_directory(sweep_directory: Path, job_name: str) -> Path:
    return sweep_directory / layout.EPOCH_DIRECTORY / job_name


def get_epoch_directory(sweep_directory: Path, lease: Lease | Published) -> Path:
    name = f"{lease.epoch:09d}-{lease.command_id}"
    return get_job_epochs_directory(sweep_directory, lease.job_name) / name


def create_epoch_directory(sweep_directory: Path, lease: Lease) -> Path:
    path = get_epoch_directory(sweep_directory, lease)
    for directory in (path.parents[1], path.parent, path):
        directory.mkdir(exist_ok=True)
        sync_directory(directory.parent)
    return path


def list_epoch_directories(sweep_directory: Path, job_name: str) -> dict[int, Path]:
    directory = get_job_epochs_directory(sweep_directory, job_name)
    os.scandir(directory.parents[1]).close()  # It raises if the file system is no longer mounted.
    with contextlib.suppress(FileNotFoundError):
        os.scandir(directory.parent).close()  # as in `has_entry`
        prefixes = {path: path.name.partition("-")[0] for path in directory.iterdir()}
        return {int(prefix): path for path, prefix in prefixes.items() if prefix.isdecimal()}
    return {}


def has_entry(path: Path) -> bool:
    """An NFS client may have cached the absence of a name, but it lists a directory anew."""
    return path.name in os.listdir(path.parent)


def require_one_file_system(sweep_directory: Path) -> None:
    """Raise InputError if no result could be installed. Linux compares the mounts before the names."""
    job_directory = sweep_directory / layout.JOB_DIRECTORY
    try:
        os.rename(sweep_directory / layout.LEASE_DIRECTORY / "absent", job_directory / "absent")
    except FileNotFoundError:
        pass
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        raise InputError(
            f"{job_directory} is on another file system than {sweep_directory}, which --join does "
            "not support. Move the whole output directory there."
        ) from None


def fetch_job(source: Path, target: Path) -> None:
    """Copy what the job needs to continue. The user's own files stay in `source`."""
    entries = list_entries(source)
    for name in ("", *entries.shared_directories):
        (target / name).mkdir(parents=True, exist_ok=True)
    names = set(entries.foreign).intersection([*_SETTING_NAMES, *_NUMBERED_NAMES])
    for name in names.union(entries.own) - {layout.LOCK_FILE}:
        copy_tree(source / name, target / name)


def stage_result(job_directory: Path, epoch_directory: Path) -> None:
    """No process of the job is running. After an error, nothing of the copy is left."""
    target = epoch_directory / RESULT_NAME
    try:
        remove_entries(epoch_directory, [RESULT_NAME])
        remove_entries(job_directory, [layout.CHECKPOINT_REQUEST_FILE])  # of a late handover
        copy_tree(job_directory, target)
        sync_tree(target)
        sync_directory(epoch_directory)
    except OSError:
        shutil.rmtree(target, ignore_errors=True)
        raise


def install_result(sweep_directory: Path, result: Published) -> None:
    """Do what is left of it. Other commands may be doing the same."""
    directory = get_epoch_directory(sweep_directory, result)
    staged, previous = directory / RESULT_NAME, directory / PREVIOUS_NAME
    target = sweep_directory / layout.JOB_DIRECTORY / result.job_name
    if not list_epoch_directories(sweep_directory, result.job_name).get(result.epoch):
        return
    if has_entry(staged):
        _rename_once(target, previous)
        if not previous.is_symlink():  # A link's target is on another disk, and stays as it is.
            previous.mkdir(exist_ok=True)
            (previous / _TOMBSTONE_NAME).touch()
            _stage_user_files(previous, staged)
        _rename_once(staged, target)
        if has_entry(staged):
            raise OSError(errno.EEXIST, f"cannot replace it by {staged}", str(target))
        sync_directory(target.parent)
        sync_directory(directory)


def remove_superseded_files(sweep_directory: Path, result: Published) -> None:
    """Delete the earlier records and checkpoints of a job whose `result` is installed."""
    if result.failure:  # A later command continues from them.
        return
    directory = get_epoch_directory(sweep_directory, result)
    for path in list_epoch_directories(sweep_directory, result.job_name).values():
        if path.name <= directory.name:
            clear_epoch_directory(path)


def clear_epoch_directory(directory: Path) -> None:
    """Its lease has ended, and its result is installed or was never published."""
    previous = directory / PREVIOUS_NAME
    with contextlib.suppress(OSError):  # Another command deletes it too, or a later one will.
        if previous.is_dir() and not previous.is_symlink():
            remove_entries(previous, set(os.listdir(previous)) - {_TOMBSTONE_NAME})
        remove_entries(directory, set(os.listdir(directory)) - {PREVIOUS_NAME})
        directory.rmdir()


def copy_tree(source: Path, target: Path) -> None:
    """Files become hard links if they can. No parent of `target` is created."""
    if not source.is_dir():
        link_or_copy_file(source, target)
        return
    target.mkdir(exist_ok=True)
    for path in source.iterdir():
        if path.exists() or not path.is_symlink():  # The installation moves a dangling link.
            copy_tree(path, target / path.name)


def _rename_once(source: Path, target: Path) -> None:
    try:
        source.rename(target)
    except OSError as error:
        if error.errno not in _RENAME_REFUSALS:
            raise


def _stage_user_files(previous: Path, staged: Path) -> None:
    """Those in the target of a symbolic link stay there."""
    for name in set(list_entries(previous).foreign) - {*_SETTING_NAMES, _TOMBSTONE_NAME}:
        parents = Path(name).parents[:-1]
        if not any((previous / parent).is_symlink() for parent in parents):
            with contextlib.suppress(FileNotFoundError):  # Another command has installed `staged`.
                for parent in reversed(parents):
                    (staged / parent).mkdir(exist_ok=True)
            _move_newer_entries(previous / name, staged / name)


def _move_newer_entries(source: Path, target: Path) -> None:
    """`target` may be the copy that `fetch_job` made, with its time, before the user edited `source`."""
    with contextlib.suppress(FileNotFoundError):  # Another command has moved it.
        if source.is_dir() and target.is_dir() and not source.is_symlink():
            for name in os.listdir(source):
                _move_newer_entries(source / name, target / name)
        elif not os.path.lexists(target) or source.lstat().st_mtime_ns > target.lstat().st_mtime_ns:
            _rename_once(source, target)
