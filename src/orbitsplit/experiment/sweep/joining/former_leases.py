"""Reads what `--join` left up to format 6: a journal, and a directory for each lease of a job."""

import contextlib
import json
import os
import shutil
import tempfile
import time
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.checkpoint_copy import (
    has_all_increments,
    import_copy,
)
from orbitsplit.experiment.job.continuation.transaction import apply_continuation
from orbitsplit.experiment.job.output_directory import write_scenario
from orbitsplit.experiment.sweep.joining.results import RESULT_NAME, copy_tree
from orbitsplit.experiment.sweep.replacement import merge_tree, rename_once, replace_job
from orbitsplit.experiment.sweep.scheduled_job import ScheduledJob
from orbitsplit.experiment.sweep.worker.checkpoints import can_continue_from
from orbitsplit.records import layout
from orbitsplit.records.files import sync_tree
from orbitsplit.records.ownership import get_temporary_target, remove_entries
from orbitsplit.records.permissions import copy_file

_JOURNAL_DIRECTORY = f"{layout.LEASE_DIRECTORY}/journal"
_COUNTER_PATTERN = f"{layout.LEASE_DIRECTORY}/commands/*/heartbeat"
_EPOCH_DIRECTORY = f"{layout.LEASE_DIRECTORY}/jobs"
_CHECKPOINT_NAME = "checkpoint"
_FORMER_JOB_NAME = "previous"  # where format 5 kept the job's directory during an installation
_OBSERVATION_TIME_S = 2.5  # A live command wrote its counter at least once a second.


def close_former_journal(sweep_directory: Path) -> None:
    """Install the results that it has published, and delete it. Raise InputError if it is in use."""
    if not (paths := sorted(sweep_directory.glob(f"{_JOURNAL_DIRECTORY}/[0-9]*.json"))):
        return
    if counters := _read_counters(sweep_directory):
        time.sleep(_OBSERVATION_TIME_S)
        if _read_counters(sweep_directory).items() - counters.items():
            raise InputError(f"{sweep_directory} is in use by an earlier release of orbitsplit")
    results = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError, ValueError):
            if (entry := json.loads(path.read_bytes()))["entry"] == "published":
                results[entry["job_name"]] = entry["epoch"], entry.get("failure")
    for name, (epoch, failure) in results.items():
        target = sweep_directory / layout.JOB_DIRECTORY / name
        for directory in _list_epoch_directories(sweep_directory, name) if name else ():
            if (number := int(directory.name[:9])) == epoch:
                if (directory / RESULT_NAME).exists():
                    rename_once(directory / _FORMER_JOB_NAME, target)
                replace_job(sweep_directory, name, directory / RESULT_NAME)
                artifacts = directory / _CHECKPOINT_NAME / layout.ARTIFACT_DIRECTORY
                if failure:
                    merge_tree(artifacts, target / artifacts.name)
            if number <= epoch and not failure:
                shutil.rmtree(directory, ignore_errors=True)
    shutil.rmtree(sweep_directory / _JOURNAL_DIRECTORY, ignore_errors=True)


def list_former_checkpoints(sweep_directory: Path) -> dict[str, Path]:
    """Return the latest of each job, by its name."""
    with contextlib.suppress(FileNotFoundError):  # Another command has just deleted one.
        pattern = f"{_EPOCH_DIRECTORY}/*/*-*/{_CHECKPOINT_NAME}/{layout.INPUTS_FILE}"
        return {path.parents[2].name: path.parent for path in sorted(sweep_directory.glob(pattern))}
    return {}


def adopt_former_checkpoint(sweep_directory: Path, job: ScheduledJob) -> None:
    """Add the artifacts and the furthest usable checkpoint. The caller must load the job again."""
    paths = [path / _CHECKPOINT_NAME for path in _list_epoch_directories(sweep_directory, job.name)]
    for path in reversed(paths):
        for source in (path / layout.ARTIFACT_DIRECTORY).rglob("*"):
            target = job.directory / source.relative_to(path)
            if source.is_file() and not (
                get_temporary_target(source.name) or os.path.lexists(target)
            ):
                target.parent.mkdir(parents=True, exist_ok=True)
                copy_file(source, target)
    for path in sorted(paths, key=layout.find_last_checkpoint, reverse=True):
        if has_all_increments(path) and _has_job_settings(job, path):
            apply_continuation(job.continuation, job.directory, job.scenario, job.inputs)
            names = (layout.CODE_SNAPSHOT_DIRECTORY, layout.MACHINE_FILE)
            for name in (name for name in names if (path / name).exists()):
                remove_entries(job.directory, [name])
                copy_tree(path / name, job.directory / name)
            import_copy(path, job.directory)
            break
    if paths:
        sync_tree(job.directory)


def delete_former_checkpoints(sweep_directory: Path, job_name: str) -> None:
    for directory in _list_epoch_directories(sweep_directory, job_name):
        shutil.rmtree(directory, ignore_errors=True)


def _has_job_settings(job: ScheduledJob, checkpoint_directory: Path) -> bool:
    """It lacks a scenario.toml, without which its inputs would lack every key of a later release."""
    with tempfile.TemporaryDirectory() as name:
        for path in checkpoint_directory.iterdir():
            Path(name, path.name).symlink_to(path.absolute())
        write_scenario(Path(name), job.scenario, sync=False)
        return can_continue_from(job, Path(name))


def _list_epoch_directories(sweep_directory: Path, job_name: str) -> list[Path]:
    return sorted((sweep_directory / _EPOCH_DIRECTORY / job_name).glob(f"{'[0-9]' * 9}-*"))


def _read_counters(sweep_directory: Path) -> dict[Path, bytes]:
    with contextlib.suppress(FileNotFoundError):
        return {path: path.read_bytes() for path in sweep_directory.glob(_COUNTER_PATTERN)}
    return {}
