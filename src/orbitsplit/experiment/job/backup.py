"""Keeps an interrupted job's disks and logs while a replay writes new ones.

A reader takes each entry from the backup if it is there (`records.layout.find_record_root`), so it
sees the interrupted job at every step, even if the process is killed between two of them.
"""

import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.records.files import sync_directory
from orbitsplit.records.layout import (
    BACKUP_DIRECTORY,
    REPLAYED_ENTRIES,
    TRASH_DIRECTORY,
)


def create_backup(run_directory: Path) -> None:
    backup = run_directory / BACKUP_DIRECTORY
    backup.mkdir()
    for name in REPLAYED_ENTRIES:
        if (run_directory / name).exists():
            (run_directory / name).rename(backup / name)
    for directory in (backup, run_directory):
        sync_directory(directory)


def restore_backup(run_directory: Path) -> None:
    """Undo an unfinished replay, if there is one."""
    backup = run_directory / BACKUP_DIRECTORY
    if not backup.exists():
        return
    for name in REPLAYED_ENTRIES:
        if (backup / name).is_dir():
            shutil.rmtree(run_directory / name, ignore_errors=True)
        if (backup / name).exists():
            (backup / name).replace(run_directory / name)
    delete_backup(run_directory)


def delete_backup(run_directory: Path) -> None:
    trash = run_directory / TRASH_DIRECTORY
    shutil.rmtree(trash, ignore_errors=True)
    (run_directory / BACKUP_DIRECTORY).rename(trash)
    sync_directory(run_directory)
    shutil.rmtree(trash)


def copy_log_prefixes(source: Path, target: Path, byte_counts: Mapping[str, int]) -> None:
    for name, byte_count in byte_counts.items():
        (target / name).parent.mkdir(exist_ok=True)
        shutil.copyfile(source / name, target / name)
        os.truncate(target / name, byte_count)
