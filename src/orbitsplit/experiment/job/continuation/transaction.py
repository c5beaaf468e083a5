"""Applies a `Continuation` to a job's directory. After a kill at any step, it can be decided again."""

import contextlib
import itertools
import shutil
from collections.abc import Mapping
from pathlib import Path

from orbitsplit.errors import InputError
from orbitsplit.experiment.job.continuation.decision import Continuation
from orbitsplit.experiment.job.continuation.rewind import request_extension
from orbitsplit.experiment.job.durability import lower_watermark
from orbitsplit.experiment.job.migration.settings import migrate_settings
from orbitsplit.experiment.job.output_directory import (
    copy_settings,
    initialize_run_directory,
    remove_report,
    remove_temporary_files,
    write_settings,
)
from orbitsplit.records import layout
from orbitsplit.records.checksums import discard_final_checksums
from orbitsplit.records.files import (
    format_version_stem,
    sync_directory,
    sync_tree,
    write_atomically,
)
from orbitsplit.records.ownership import list_entries, remove_entries, remove_own_entries
from orbitsplit.records.run import Run
from orbitsplit.scenario import Scenario

# The summary is first, because it marks the job as complete.
_END_FILES = (layout.SUMMARY_FILE, layout.VERDICT_FILE)


def apply_continuation(
    continuation: Continuation, directory: Path, scenario: Scenario, inputs: Mapping[str, str]
) -> None:
    """No process of the job is running, and every check of the request has passed."""
    remove_temporary_files(directory, is_complete=continuation.action == "keep")
    if continuation.action == "keep":
        return
    if continuation.is_replayed:
        _unpack_earlier_copy(directory)
    migrate_settings(directory)
    if continuation.action == "start":
        _supersede_records(directory)
        initialize_run_directory(directory, scenario, inputs)
        return
    remove_report(directory)
    if continuation.is_replayed:
        if Run(directory).format_history.needs_migration():  # No launcher may copy its checkpoints.
            remove_own_entries(
                directory, layout.CHECKPOINT_DIRECTORY, [layout.CHECKPOINT_COPY_DIRECTORY]
            )
        lower_watermark(directory)
        _keep_replay_failure(directory)
        if (
            continuation.action == "extend"
            and not (directory / layout.FORMER_SUMMARY_FILE).exists()
        ):
            with contextlib.suppress(FileNotFoundError):
                (directory / layout.SUMMARY_FILE).rename(directory / layout.FORMER_SUMMARY_FILE)
        for name in _END_FILES:
            (directory / name).unlink(missing_ok=True)
        discard_final_checksums(directory)
        sync_directory(directory)
    if continuation.action == "extend":
        request_extension(directory)
    # Last, so that no summary stands beside a limit it lacks.
    write_settings(directory, scenario, inputs)


def _keep_replay_failure(directory: Path) -> None:
    """Before format 4, only the summary has the reason of a resume's cold start."""
    with contextlib.suppress(InputError):
        if reason := (Run(directory).summary or {}).get("replay_failure"):
            write_atomically(directory / layout.REPLAY_FAILURE_FILE, reason.encode(), sync=True)


def _supersede_records(directory: Path) -> None:
    """Move an earlier attempt to `superseded/N`, if it has a trained version or may hold one."""
    entries = list_entries(directory)
    names = {name.partition("/")[0] for name in entries.own}
    names |= {layout.STAGING_DIRECTORY}.intersection(entries.foreign)
    has_trained_version = any(
        name.startswith((f"{layout.VERSION_DIRECTORY}/", layout.CHECKPOINT_COPY_DIRECTORY))
        and Path(name).stem != format_version_stem(0)
        for name in entries.own
    )
    if not (has_trained_version or layout.STAGING_DIRECTORY in names):
        return
    (target := _choose_superseded_path(directory)).mkdir(parents=True)
    copy_settings(directory, target)
    # Without the first two, no remainder is valid. The rewind must outlast the records it rejects.
    ranks = {layout.SUMMARY_FILE: -2, layout.RUN_FILE: -1, layout.REWIND_FILE: 1}
    for name in sorted(names, key=lambda name: ranks.get(name, 0)):
        (directory / name).rename(target / name)
    (target / layout.LOCK_FILE).touch()  # It is a run directory, even without run.json.
    for path in (target, target.parent, directory):
        sync_directory(path)


def _unpack_earlier_copy(directory: Path) -> None:
    """Install an earlier release's checkpoint copy, or else unpack it to `superseded/N`."""
    if not (directory / layout.CHECKPOINT_COPY_DIRECTORY).exists():
        return
    from orbitsplit.experiment.job.continuation.checkpoint_copy import (
        stage_former_copy,  # It imports NumPy.
    )
    from orbitsplit.experiment.job.continuation.copied_checkpoint import install_copied_disks

    if not stage_former_copy(directory) or install_copied_disks(directory):
        return
    if staging := stage_former_copy(directory):
        sync_tree(staging)
        (target := _choose_superseded_path(directory)).parent.mkdir(exist_ok=True)
        shutil.move(staging, target)
        for path in (target.parent, directory):
            sync_directory(path)
        remove_entries(directory, [layout.CHECKPOINT_COPY_DIRECTORY])


def _choose_superseded_path(directory: Path) -> Path:
    parent = directory / layout.SUPERSEDED_DIRECTORY
    return next(path for index in itertools.count(1) if not (path := parent / str(index)).exists())
