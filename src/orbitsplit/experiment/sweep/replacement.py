"""Replaces a job's records by a published result. Any number of commands may do so at once.

The result leaves the leases' directory for one beside `jobs/`, and the job's directory joins it there.
Its records are removed, the result's are moved in, and it returns. So the user's files stay in that
directory, and neither they nor a complete job is ever in the leases' directory.

Each phase has a path of its own, which the next renames. So a command that was paused acts on no later one.
"""

import contextlib
import errno
import os
import shutil
import stat
import uuid
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.records import layout
from orbitsplit.records.files import move_entry, sync_paths
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.permissions import create_shared_directory

# Entries that the launcher writes. A result has the current ones.
SETTING_NAMES = (
    *(layout.INPUTS_FILE, layout.SCENARIO_FILE, layout.KEPT_DEFAULTS_FILE, layout.LOCK_FILE),
    *(layout.CODE_SNAPSHOT_DIRECTORY, layout.STAGING_DIRECTORY, layout.WORKSPACE_PLAN_FILE),
)
_PREFIX, _CLEARING_SUFFIX, _FILLING_SUFFIX = "installing.", ".1", ".2"
_JOB_NAME, _TRASH_NAME = ".job", ".trash"  # in the result's directory
_TOMBSTONE_NAME = ".replaced"  # that format 5 put in a job's directory before it replaced it
_RENAME_REFUSALS = (errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.EISDIR, errno.ENOTDIR)


def replace_job(sweep_directory: Path, job_name: str, result_directory: Path) -> None:
    """Do what is left of it. The parent of `result_directory` has a name that no other result's has."""
    path = sweep_directory / f"{_PREFIX}{job_name}.{result_directory.parent.name}"
    with contextlib.suppress(FileNotFoundError):  # Another command has deleted the parent since.
        if has_entry(result_directory):
            rename_once(result_directory, sweep_directory / layout.JOB_DIRECTORY / job_name)
            rename_once(result_directory, Path(f"{path}{_CLEARING_SUFFIX}"))
            sync_paths([sweep_directory, sweep_directory / layout.JOB_DIRECTORY])
    _finish_replacement(path)
    os.scandir(sweep_directory / layout.JOB_DIRECTORY).close()  # An unmount also hides each step.


def finish_replacements(sweep_directory: Path) -> None:
    """Complete those that killed commands have begun. It needs no journal."""
    for path in _list_replacements(sweep_directory):
        _finish_replacement(path.with_suffix(""))


def is_being_replaced(sweep_directory: Path, job_name: str) -> bool:
    paths = _list_replacements(sweep_directory)
    return any(_get_job_name(path.with_suffix("")) == job_name for path in paths)


def has_entry(path: Path) -> bool:
    """Raise FileNotFoundError without its parent. Opening that makes an NFS client look it up anew."""
    os.scandir(path.parent).close()
    with contextlib.suppress(FileNotFoundError):
        return bool(path.lstat())
    os.scandir(path.parent).close()
    return False


def require_one_file_system(sweep_directory: Path, staging_name: str, option: str) -> None:
    """Raise InputError if no result could be installed. Linux compares the mounts before the names."""
    job_directory = sweep_directory / layout.JOB_DIRECTORY
    try:
        os.rename(sweep_directory / staging_name / "absent", job_directory / "absent")
    except FileNotFoundError:
        pass
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        raise InputError(
            f"{job_directory} is on another file system than {sweep_directory}, which {option} does "
            "not support. Move the whole output directory there."
        ) from None


def rename_once(source: Path, target: Path) -> None:
    """Do nothing if `source` or the parent of `target` is absent, or if `target` is in the way."""
    try:
        source.rename(target)
    except OSError as error:
        if error.errno not in _RENAME_REFUSALS:
            raise


def merge_tree(source: Path, target: Path, replaces_older: bool = False) -> None:
    """Move the entries that `target` lacks. It may have the user's edit of one that was fetched."""
    with contextlib.suppress(FileNotFoundError):  # Another command has moved it.
        if source.is_dir() and not target.is_dir():
            _rename_non_directory(target)
        if source.is_dir() and target.is_dir():
            for name in os.listdir(source):
                merge_tree(source / name, target / name, replaces_older)
        elif not os.path.lexists(target) or (replaces_older and _is_newer_file(source, target)):
            _make_writable(target.parent)
            move_entry(source, target)


def _rename_non_directory(path: Path) -> None:
    """All commands choose the same name, so one that was paused cannot rename a directory to it."""
    with contextlib.suppress(FileNotFoundError):
        if not stat.S_ISDIR((status := path.lstat()).st_mode):
            _make_writable(path.parent)
            rename_once(path, path.with_name(f"{path.name}.{status.st_ino}"))


def _is_newer_file(path: Path, other: Path) -> bool:
    first, second = ((item.st_mtime_ns, item.st_size) for item in (path.lstat(), other.lstat()))
    return path.is_file() and other.is_file() and first > second


def _list_replacements(sweep_directory: Path) -> list[Path]:
    suffixes = (_CLEARING_SUFFIX, _FILLING_SUFFIX)
    pattern = f"{_PREFIX}*.{'[0-9]' * 9}-*"
    return [path for path in sweep_directory.glob(pattern) if path.suffix in suffixes]


def _get_job_name(path: Path) -> str:
    return path.stem.removeprefix(_PREFIX)


def _finish_replacement(path: Path) -> None:
    clearing, filling = Path(f"{path}{_CLEARING_SUFFIX}"), Path(f"{path}{_FILLING_SUFFIX}")
    target = path.parent / layout.JOB_DIRECTORY / _get_job_name(path)
    if has_entry(clearing):
        _make_writable(target)  # A directory's move changes its entry `..`.
        rename_once(target, job_directory := clearing / _JOB_NAME)
        with contextlib.suppress(FileNotFoundError):  # Another command has ended the phase.
            if job_directory.is_symlink():  # Its target is on another disk, and stays as it is.
                with contextlib.suppress(IsADirectoryError):
                    job_directory.unlink()
            for name in (_JOB_NAME, _TRASH_NAME):
                create_shared_directory(clearing / name)
            _clear_records(job_directory, clearing / _TRASH_NAME)
        rename_once(clearing, filling)
    if not has_entry(filling):
        return
    with contextlib.suppress(FileNotFoundError):  # Another command has returned the job.
        job_directory = filling / _JOB_NAME
        for name in set(os.listdir(filling)) - {_JOB_NAME, _TRASH_NAME}:
            merge_tree(filling / name, job_directory / name, replaces_older=True)
        names = list_entries(job_directory).shared_directories
        sync_paths([job_directory, *(job_directory / name for name in names)])
    with contextlib.suppress(FileNotFoundError):
        rename_once(job_directory, target)
        if has_entry(job_directory):
            raise OSError(errno.EEXIST, f"cannot replace it by {job_directory}", str(target))
    sync_paths([target.parent, path.parent])
    for parent, names, _ in os.walk(filling / _TRASH_NAME):
        for name in names:
            with contextlib.suppress(PermissionError):
                _make_writable(Path(parent, name))
    shutil.rmtree(filling, ignore_errors=True)  # On NFS, a file that is open stays for a while.


def _clear_records(job_directory: Path, trash: Path) -> None:
    """Move out every entry but the user's. Those in the target of a symbolic link stay there."""
    entries = list_entries(job_directory)
    user_paths = map(Path, set(entries.foreign) - {*SETTING_NAMES, _TOMBSTONE_NAME})
    kept_paths = {Path(), *(item for path in user_paths for item in (path, *path.parents))}
    kept_paths -= {
        Path(name) for name in entries.shared_directories if (job_directory / name).is_symlink()
    }
    for path in map(Path, (*entries.own, *entries.foreign, *entries.shared_directories)):
        if path not in kept_paths and kept_paths.issuperset(path.parents):
            for directory in (job_directory / path.parent, job_directory / path):
                _make_writable(directory)
            rename_once(job_directory / path, trash / uuid.uuid4().hex)


def _make_writable(path: Path) -> None:
    """The user may have protected a directory that has the job's own entries."""
    with contextlib.suppress(FileNotFoundError):
        if stat.S_ISDIR(mode := path.lstat().st_mode) and not mode & stat.S_IWUSR:
            path.chmod(mode | stat.S_IWUSR)
