"""Versions that a client saw, but whose files in `versions/` are deleted or damaged."""

import contextlib
import shutil
from pathlib import Path

from orbitsplit.backends.recovery import recover_versions
from orbitsplit.errors import InputError, JobError
from orbitsplit.experiment.continuation.installation import create_staging_directory
from orbitsplit.experiment.continuation.rewind import count_seen_versions
from orbitsplit.records.files import move_entry, sync_directory
from orbitsplit.records.layout import VERSION_DIRECTORY
from orbitsplit.records.run import Run
from orbitsplit.scenario.file_digests import hash_if_readable


def restore_absent_versions(run_directory: Path) -> None:
    """Write them again from the satellites' disks. A replay computes those that no disk has."""
    run = Run(run_directory)
    model_paths = map(run.get_version_path, range(count_seen_versions(run)))
    paths = [path for model in model_paths for path in (model, model.with_suffix(".json"))]
    damaged_paths = _find_damaged_paths(run) if paths else set()
    if not (absent_paths := [path for path in paths if path in damaged_paths or not path.exists()]):
        return
    staging = create_staging_directory(run_directory)
    with contextlib.suppress(InputError, JobError):  # It has written the other versions.
        recover_versions(run_directory, staging)
    for path in absent_paths:
        if (staging / path.name).exists():
            move_entry(staging / path.name, path)
    sync_directory(run_directory / VERSION_DIRECTORY)
    shutil.rmtree(staging)


def _find_damaged_paths(run: Run) -> set[Path]:
    """Return both files of each version whose manifest is unreadable or has another digest."""
    paths = set()
    for manifest_path in run.list_manifest_paths():
        path = manifest_path.with_suffix(".safetensors")
        with contextlib.suppress(InputError):
            if hash_if_readable(path) == run.read_manifest(int(path.stem)).get("digest"):
                continue
        paths |= {path, manifest_path}
    return paths
