"""Moves a job's directory between the output directory and a worker's local disk.

A result is staged under its epoch, and counts once the log has its entry. Its holder then installs it
(`replacement.py`), and any other command completes an installation that it finds unfinished.
"""

import contextlib
import os
import shutil
from pathlib import Path

from orbitsplit.experiment.sweep.log.entries import Published
from orbitsplit.experiment.sweep.log.state import Lease
from orbitsplit.experiment.sweep.replacement import (
    SETTING_NAMES,
    has_entry,
    merge_tree,
    replace_job,
)
from orbitsplit.records import layout
from orbitsplit.records.files import link_or_copy_file, sync_directory
from orbitsplit.records.ownership import list_entries
from orbitsplit.records.permissions import create_shared_directory

RESULT_DIRECTORY = f"{layout.LEASE_DIRECTORY}/results"  # It has a directory for each job.
RESULT_NAME = "result"
_NUMBERED_NAMES = (layout.ARTIFACT_DIRECTORY, layout.SUPERSEDED_DIRECTORY)  # An attempt adds one.


def get_epoch_directory(sweep_directory: Path, lease: Lease | Published) -> Path:
    name = f"{lease.epoch:09d}-{lease.worker_id}"
    return sweep_directory / RESULT_DIRECTORY / lease.job_name / name


def create_epoch_directory(sweep_directory: Path, lease: Lease | Published) -> Path:
    path = get_epoch_directory(sweep_directory, lease)
    for directory in (path.parents[1], path.parent, path):
        create_shared_directory(directory)
        sync_directory(directory.parent)
    return path


def fetch_job(source: Path, target: Path) -> None:
    """Copy what the job needs to continue. The user's own files stay in `source`."""
    entries = list_entries(source)
    for name in ("", *entries.shared_directories):
        (target / name).mkdir(parents=True, exist_ok=True)
    names = set(entries.foreign).intersection([*SETTING_NAMES, *_NUMBERED_NAMES])
    omitted_names = {layout.LOCK_FILE}
    if not os.access(source / layout.PROBE_CLIPS_FILE, os.R_OK):  # Each attempt writes them again.
        omitted_names.add(layout.PROBE_CLIPS_FILE)
    for name in names.union(entries.own) - omitted_names:
        copy_tree(source / name, target / name)


def install_result(sweep_directory: Path, result: Published) -> None:
    """Do what is left of it. Other commands may be doing the same."""
    directory = get_epoch_directory(sweep_directory, result)
    if all(map(has_entry, (directory.parents[1], directory.parent))):
        replace_job(sweep_directory, result.job_name, directory / RESULT_NAME)
        if result.failure:  # It replaces no records, but its artifacts are added.
            target = sweep_directory / layout.JOB_DIRECTORY / result.job_name
            merge_tree(directory / layout.ARTIFACT_DIRECTORY, target / layout.ARTIFACT_DIRECTORY)


def remove_staged_results(sweep_directory: Path, result: Published) -> None:
    """Delete the job's directories up to the epoch of `result`, which is installed."""
    directory = get_epoch_directory(sweep_directory, result)
    with contextlib.suppress(FileNotFoundError):
        for path in directory.parent.iterdir():
            if path.name <= directory.name:
                shutil.rmtree(path, ignore_errors=True)  # Another command may delete it too.


def copy_tree(source: Path, target: Path) -> None:
    """Files become hard links if they can. No parent of `target` is created."""
    if not source.is_dir():
        link_or_copy_file(source, target)
        return
    create_shared_directory(target)
    for path in source.iterdir():
        if path.exists() or not path.is_symlink():  # A dangling link stays in the job's directory.
            copy_tree(path, target / path.name)
