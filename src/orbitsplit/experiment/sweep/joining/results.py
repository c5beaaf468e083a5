"""Moves a job's directory between the output directory and a command's local disk.

A result is staged under its epoch, and counts once the journal has its entry. Any command then
installs it (`replacement.py`).
"""

import contextlib
import errno
import json
import os
import shutil
from pathlib import Path

from orbitsplit.errors import InputError, is_caused_by_storage
from orbitsplit.experiment.job.output_directory import share_job_files
from orbitsplit.experiment.sweep.joining.journal import Lease, Published
from orbitsplit.experiment.sweep.joining.replacement import (
    SETTING_NAMES,
    merge_tree,
    rename_once,
    replace_job,
)
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.records import layout
from orbitsplit.records.checksums import hash_bytes
from orbitsplit.records.files import hash_file, link_or_copy_file, sync_directory, sync_tree
from orbitsplit.records.ownership import list_entries, remove_entries
from orbitsplit.records.permissions import create_shared_directory
from orbitsplit.scenario import format_scenario
from orbitsplit.user_code.comparison import read_stored_files

RESULT_NAME = "result"
_FORMER_JOB_NAME = "previous"  # where format 5 kept the job's directory during an installation
_NUMBERED_NAMES = (layout.ARTIFACT_DIRECTORY, layout.SUPERSEDED_DIRECTORY)  # An attempt adds one.


def get_job_epochs_directory(sweep_directory: Path, job_name: str) -> Path:
    return sweep_directory / layout.EPOCH_DIRECTORY / job_name


def get_epoch_directory(sweep_directory: Path, lease: Lease | Published) -> Path:
    name = f"{lease.epoch:09d}-{lease.command_id}"
    return get_job_epochs_directory(sweep_directory, lease.job_name) / name


def create_epoch_directory(sweep_directory: Path, lease: Lease) -> Path:
    path = get_epoch_directory(sweep_directory, lease)
    for directory in (path.parents[1], path.parent, path):
        create_shared_directory(directory)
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
    names = set(entries.foreign).intersection([*SETTING_NAMES, *_NUMBERED_NAMES])
    omitted_names = {layout.LOCK_FILE}
    if not os.access(source / layout.PROBE_CLIPS_FILE, os.R_OK):  # Each attempt writes them again.
        omitted_names.add(layout.PROBE_CLIPS_FILE)
    for name in names.union(entries.own) - omitted_names:
        copy_tree(source / name, target / name)


def stage_result(job_directory: Path, epoch_directory: Path) -> Path:
    """Return the copy. No process of the job is running. After an error, nothing of the copy is left."""
    target = epoch_directory / RESULT_NAME
    try:
        remove_entries(epoch_directory, [RESULT_NAME])
        remove_entries(job_directory, [layout.CHECKPOINT_REQUEST_FILE])  # of a late handover
        copy_tree(job_directory, target)
        remove_entries(target, [layout.RUN_ID_FILE])  # The job's directory keeps its own.
        share_job_files(target)
        sync_tree(target)
        sync_directory(epoch_directory)
    except OSError:
        shutil.rmtree(target, ignore_errors=True)
        raise
    return target


def find_setting_defect(job: ScheduledJob, directory: Path) -> str | None:
    """Compare the files that this command has written for `job` with what it has in memory."""
    if job.continuation.action == "keep":
        return None
    expected = {
        layout.SCENARIO_FILE: hash_bytes(format_scenario(job.scenario).encode()),
        layout.INPUTS_FILE: hash_bytes(json.dumps(job.inputs, indent=2).encode() + b"\n"),
    }
    for name, digest in expected.items():
        if not _has_digest(directory / name, digest):
            return f"lacks an intact {name}"
    return None


def find_input_defect(source: Path, directory: Path) -> str | None:
    """One that is already damaged in `source`, from which the job was fetched, is no defect."""
    if lost_names := _list_damaged_inputs(directory):
        lost_names -= _list_damaged_inputs(source)
    return f"lacks an intact {min(lost_names)}" if lost_names else None


def _list_damaged_inputs(directory: Path) -> set[str]:
    """Return the paths of those that the job has read from its snapshot."""
    try:
        stored = read_stored_files(directory, {})
    except InputError as error:
        if is_caused_by_storage(error):
            raise
        return {layout.SNAPSHOT_MANIFEST_FILE}
    digests = (
        {entry.sha256 for entry in stored.snapshot.files.values()} if stored.snapshot else set()
    )
    names = (
        f"{layout.SNAPSHOT_STORE}/{item}" for item in digests.intersection(stored.inputs.values())
    )
    return {name for name in names if not _has_digest(directory / name, os.path.basename(name))}


def _has_digest(path: Path, digest: str) -> bool:
    return path.is_file() and hash_file(path) == digest


def install_result(sweep_directory: Path, result: Published) -> None:
    """Do what is left of it. Other commands may be doing the same."""
    directory = get_epoch_directory(sweep_directory, result)
    target = sweep_directory / layout.JOB_DIRECTORY / result.job_name
    if not list_epoch_directories(sweep_directory, result.job_name).get(result.epoch):
        return
    if (directory / RESULT_NAME).exists() and (directory / _FORMER_JOB_NAME).exists():
        rename_once(directory / _FORMER_JOB_NAME, target)
    replace_job(sweep_directory, result.job_name, directory / RESULT_NAME)
    if result.failure:  # It replaces no records, but its artifacts are added.
        source = directory / layout.EPOCH_CHECKPOINT_NAME / layout.ARTIFACT_DIRECTORY
        merge_tree(source, target / layout.ARTIFACT_DIRECTORY)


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
    shutil.rmtree(directory, ignore_errors=True)  # Another command deletes it too, or a later one.


def copy_tree(source: Path, target: Path) -> None:
    """Files become hard links if they can. No parent of `target` is created."""
    if not source.is_dir():
        link_or_copy_file(source, target)
        return
    create_shared_directory(target)
    for path in source.iterdir():
        if path.exists() or not path.is_symlink():  # A dangling link stays in the job's directory.
            copy_tree(path, target / path.name)
