"""Versions that a client saw, but whose files the user has since deleted from `versions/`."""

import contextlib
import shutil
from pathlib import Path

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.continuation.installation import create_staging_directory
from orbitsplit.experiment.continuation.rewind import count_seen_versions
from orbitsplit.records.files import sync_directory
from orbitsplit.records.layout import VERSION_DIRECTORY
from orbitsplit.records.run import Run


def restore_absent_versions(run_directory: Path) -> None:
    """Write them again from the satellites' disks. A replay computes those that no disk has."""
    run = Run(run_directory)
    model_paths = map(run.get_version_path, range(count_seen_versions(run)))
    paths = [path for model in model_paths for path in (model, model.with_suffix(".json"))]
    if not (absent_paths := [path for path in paths if not path.exists()]):
        return
    staging = create_staging_directory(run_directory)
    with contextlib.suppress(InputError, JobError):  # It has written the other versions.
        recover_versions(run_directory, staging)
    for path in absent_paths:
        if (staging / path.name).exists():
            shutil.move(staging / path.name, path)
    sync_directory(run_directory / VERSION_DIRECTORY)
    shutil.rmtree(staging)
