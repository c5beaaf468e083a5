"""Replaces a job's records by those in its staging directory, which came from a cluster's worker.

Once the plan is written, an interrupted installation is completed before the job is read again.
"""

import os
import shutil
from collections.abc import Collection
from pathlib import Path

import msgspec

from orbitsplit.experiment.job.output_directory import read_json, write_json
from orbitsplit.records import layout
from orbitsplit.records.files import (
    FORMAT_VERSION,
    move_entry,
    sync_directory,
    sync_paths,
    sync_tree,
)
from orbitsplit.records.ownership import list_entries, remove_empty_directories, remove_entries
from orbitsplit.records.run import check_format_version

_PLAN_FILE = "installation.json"
# The launcher writes these, also while a worker has the job.
_CLUSTER_NAMES = (layout.CLUSTER_ID_FILE, layout.CLUSTER_AGENTS_FILE)


class _Plan(msgspec.Struct):
    format_version: int
    obsolete_names: list[str]  # the job's entries that the staged records lack
    obsolete_directories: list[str]  # likewise, those that may hold the user's files too


def create_staging_directory(run_directory: Path) -> Path:
    remove_entries(run_directory, [layout.STAGING_DIRECTORY])
    (staging := run_directory / layout.STAGING_DIRECTORY).mkdir()
    return staging


def install_staged_records(
    run_directory: Path,
    kept_names: Collection[str],
    is_complete: bool,
    synced_names: Collection[str],
) -> None:
    """The job's files `kept_names` are neither deleted nor replaced. `synced_names` need no sync.

    The disks of a complete job replace those that an earlier attempt left on a cluster's machines.
    """
    staging = run_directory / layout.STAGING_DIRECTORY
    remove_entries(staging, [*kept_names, *_CLUSTER_NAMES])
    sync_tree(staging, synced_names)
    stored, staged = list_entries(run_directory), list_entries(staging)
    plan = _Plan(
        FORMAT_VERSION,
        sorted(
            set(stored.own).difference(
                staged.own, kept_names, () if is_complete else _CLUSTER_NAMES
            )
        ),
        sorted(set(stored.shared_directories).difference(staged.shared_directories), reverse=True),
    )
    sync_directory(run_directory)
    write_json(staging / _PLAN_FILE, msgspec.to_builtins(plan))
    finish_installation(run_directory)


def finish_installation(run_directory: Path) -> None:
    """Carry out the rest of the plan, if there is one. No process of the job is running."""
    staging = run_directory / layout.STAGING_DIRECTORY
    if not (plan_path := staging / _PLAN_FILE).exists():
        return
    plan, staged = read_json(plan_path, _Plan), list_entries(staging)
    check_format_version(plan_path, plan.format_version)
    remove_entries(run_directory, plan.obsolete_names)
    remove_empty_directories(run_directory / name for name in plan.obsolete_directories)
    for name in staged.shared_directories:
        (run_directory / name).mkdir(exist_ok=True)
    names = {*staged.own, *staged.foreign} - {_PLAN_FILE, layout.SUMMARY_FILE}
    # For a reader, a manifest follows its version's files.
    for name in sorted(names, key=lambda name: (name.endswith(".json"), name)):
        if (staging / name).is_dir():
            remove_entries(run_directory, [name])
        move_entry(staging / name, run_directory / name)
    sync_paths([run_directory, *(run_directory / name for name in staged.shared_directories)])
    if layout.SUMMARY_FILE in staged.own:  # Last, because it marks the job as complete.
        os.rename(staging / layout.SUMMARY_FILE, run_directory / layout.SUMMARY_FILE)
        sync_directory(run_directory)
    plan_path.unlink()
    sync_directory(staging)
    shutil.rmtree(staging)
