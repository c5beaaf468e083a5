"""Keeps an interrupted job's disks and logs while a replay writes new ones.

A reader takes each entry from the backup if it is there (`records.layout.find_record_root`), so it
sees the interrupted job at every step, even if the process is killed between two of them.
"""

import os
import shutil
import uuid
from collections.abc import Iterable, Mapping
from pathlib import Path

from orbitsplit.backends.recovery import (
    read_discarded_digests,
    read_saved_identities,
    read_seen_digests,
    write_discarded_digests,
)
from orbitsplit.records.files import move_entry, sync_directory, sync_paths
from orbitsplit.records.layout import (
    BACKUP_DIRECTORY,
    DRAIN_DIRECTORY,
    REPLAYED_ENTRIES,
    REWOUND_DIRECTORY,
    TRASH_DIRECTORY,
    VERSION_DIRECTORY,
)
from orbitsplit.records.ownership import list_entries


def create_backup(run_directory: Path) -> None:
    backup = run_directory / BACKUP_DIRECTORY
    backup.mkdir()
    for name in REPLAYED_ENTRIES:
        if (path := run_directory / name).exists():
            _make_link_absolute(path)
            path.rename(backup / name)
    for directory in (backup, run_directory):
        sync_directory(directory)


def restore_backup(run_directory: Path) -> None:
    """Undo an unfinished replay, if there is one."""
    backup = run_directory / BACKUP_DIRECTORY
    if not backup.exists():
        return
    for name in REPLAYED_ENTRIES:
        if (backup / name).is_dir():
            _move_user_files(run_directory, backup, name)
            if (run_directory / name).is_dir() and not (run_directory / name).is_symlink():
                _delete_directory(run_directory / name)
        if (backup / name).exists():
            (backup / name).replace(run_directory / name)
    drain = backup / DRAIN_DIRECTORY
    # In this order, a version's files precede its manifest, and the manifests ascend.
    paths = sorted(drain.glob("**/*.*"), key=lambda path: (path.suffix == ".json", path))
    _move_files(drain, run_directory, (path.relative_to(drain) for path in paths))
    _delete_directory(backup)


def commit_backup(run_directory: Path, discarded_names: list[str]) -> None:
    """End the replay with one rename, which also discards the files `discarded_names`.

    If there are any, the backup stays until `release_rewound_records` deletes it.
    """
    backup, rewound = run_directory / BACKUP_DIRECTORY, run_directory / REWOUND_DIRECTORY
    for name in REPLAYED_ENTRIES:
        if (backup / name).is_dir():
            _move_user_files(backup, run_directory, name)
    if not discarded_names:
        _delete_directory(backup)
        return
    _move_files(run_directory, backup / DRAIN_DIRECTORY, map(Path, discarded_names))
    if rewound.exists():
        _delete_directory(rewound)
    backup.rename(rewound)
    sync_directory(run_directory)


def release_rewound_records(run_directory: Path, version_count: int | None) -> None:
    """Delete what a rewind discarded, if `version_count` versions replace it, or with None."""
    rewound = run_directory / REWOUND_DIRECTORY
    if not rewound.exists():
        return
    paths = rewound.glob(f"{DRAIN_DIRECTORY}/{VERSION_DIRECTORY}/*.json")
    if version_count is None or all(int(path.stem) < version_count for path in paths):
        seen_digests = read_seen_digests(run_directory)
        repeated = {*seen_digests.values(), *read_saved_identities(run_directory, seen_digests)}
        write_discarded_digests(run_directory, read_discarded_digests(run_directory) - repeated)
        _delete_directory(rewound)


def copy_log_prefixes(source: Path, target: Path, byte_counts: Mapping[str, int]) -> None:
    for name, byte_count in byte_counts.items():
        (target / name).parent.mkdir(exist_ok=True)
        shutil.copyfile(source / name, target / name)
        os.truncate(target / name, byte_count)


def _make_link_absolute(path: Path) -> None:
    """A relative symbolic link at `path` would lose its target in the backup."""
    if path.is_symlink() and not path.readlink().is_absolute():
        temporary_path = path.with_name(f".{path.name}.tmp")
        temporary_path.unlink(missing_ok=True)
        temporary_path.symlink_to(path.resolve())
        temporary_path.replace(path)


def _move_user_files(source: Path, target: Path, parent: str) -> None:
    """Move the user's files out of the directory `parent` of `source`, which will be deleted."""
    _move_files(source, target, map(Path, list_entries(source, parent).foreign))


def _move_files(source: Path, target: Path, names: Iterable[Path]) -> None:
    parents: set[Path] = set()
    for name in names:
        (target / name).parent.mkdir(parents=True, exist_ok=True)
        move_entry(source / name, target / name)
        parents |= {target, (target / name).parent, (source / name).parent}
    sync_paths(list(parents))


def _delete_directory(directory: Path) -> None:
    """Delete an entry of the run directory atomically.

    On NFS, a file that another program has open stays in the trash, until the next deletion.
    """
    (trash := directory.with_name(TRASH_DIRECTORY)).mkdir(exist_ok=True)
    directory.rename(trash / uuid.uuid4().hex)
    sync_directory(directory.parent)
    shutil.rmtree(trash, ignore_errors=True)
