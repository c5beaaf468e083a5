"""Versions that a client saw, but whose files in `versions/` are deleted or damaged."""

import contextlib
import shutil
from pathlib import Path

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.job.continuation.installation import create_staging_directory
from orbitsplit.experiment.job.continuation.rewind import count_seen_versions
from orbitsplit.records.checksums import (
    DAMAGED,
    RecordChecker,
    append_checksums,
    list_version_names,
)
from orbitsplit.records.files import hash_file, move_entry, sync_directory
from orbitsplit.records.layout import VERSION_DIRECTORY
from orbitsplit.records.run import Run


def restore_absent_versions(run_directory: Path) -> None:
    """Write them again from the satellites' disks. A replay computes those that no disk has."""
    run = Run(run_directory)
    absent_paths, checker = [], RecordChecker(run_directory)
    for number in range(count_seen_versions(run)):
        manifest_name, model_name, _ = list_version_names(number)
        if DAMAGED not in map(checker.hash_record, (manifest_name, model_name)):
            continue
        manifest_path, model_path = run_directory / manifest_name, run_directory / model_name
        if manifest_path.exists() or not model_path.exists():  # Only a manifest shows damage.
            absent_paths.append(model_path)
        absent_paths.append(manifest_path)
    if not absent_paths:
        return
    staging = create_staging_directory(run_directory)
    with contextlib.suppress(InputError, JobError):  # It has written the other versions.
        recover_versions(run_directory, staging)
    # `recover_versions` has compared each file with the digest on its disk.
    paths = [path for path in absent_paths if (staging / path.name).exists()]
    append_checksums(
        run_directory,
        {f"{VERSION_DIRECTORY}/{path.name}": hash_file(staging / path.name) for path in paths},
    )
    for path in paths:
        move_entry(staging / path.name, path)
    sync_directory(run_directory / VERSION_DIRECTORY)
    shutil.rmtree(staging)
