"""Versions that a client saw, but whose files in `versions/` are deleted or damaged."""

import contextlib
import itertools
import shutil
from pathlib import Path

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.continuation.installation import create_staging_directory
from orbitsplit.experiment.job.continuation.rewind import count_seen_versions
from orbitsplit.records.files import move_entry, sync_directory
from orbitsplit.records.layout import VERSION_DIRECTORY
from orbitsplit.records.run import Run


def restore_absent_versions(run_directory: Path) -> None:
    """Write them again from the satellites' disks. A replay computes those that no disk has."""
    run = Run(run_directory)
    absent_paths = []
    for number in itertools.filterfalse(run.has_intact_version, range(count_seen_versions(run))):
        manifest_path = (model_path := run.get_version_path(number)).with_suffix(".json")
        if manifest_path.exists() or not model_path.exists():  # Only a manifest shows damage.
            absent_paths.append(model_path)
        absent_paths.append(manifest_path)
    if not absent_paths:
        return
    staging = create_staging_directory(run_directory)
    with contextlib.suppress(InputError, JobError):  # It has written the other versions.
        recover_versions(run_directory, staging)
    for path in absent_paths:
        if (staging / path.name).exists():
            move_entry(staging / path.name, path)
    sync_directory(run_directory / VERSION_DIRECTORY)
    shutil.rmtree(staging)
