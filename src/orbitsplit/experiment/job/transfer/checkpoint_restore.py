"""Gives a job's directory the records of a stored checkpoint. Damage selects an earlier one."""

import contextlib
import logging
import shutil
from collections.abc import Callable
from pathlib import Path

from orbitsplit.backends.recovery import extract_checkpoint_disks
from orbitsplit.errors import InputError, JobError, RestartError, is_caused_by_storage
from orbitsplit.experiment.job.checkpoint_store import CheckpointStore
from orbitsplit.experiment.job.continuation.portable_checkpoints import restore_merged_payloads
from orbitsplit.experiment.job.continuation.received_records import accept_staged_records
from orbitsplit.experiment.job.transfer.checkpoint_upload import DESCRIPTION_NAMES
from orbitsplit.experiment.job.transfer.keys import (
    Epoch,
    get_checkpoint_name,
    list_checkpoint_keys,
    parse_job_key,
)
from orbitsplit.experiment.store import DamagedObjectError, Manifest, Store, read_manifest
from orbitsplit.experiment.store.download import list_known_digests, remove_index, update_directory
from orbitsplit.records import layout
from orbitsplit.records.ownership import remove_entries

_logger = logging.getLogger(__name__)


def stage_checkpoint(store: Store, key: str, staging: Path) -> None:
    """Add to `staging` what it lacks of manifest `key`, so that a later one adds only its last part.

    A checkpoint that is damaged or superseded is skipped.
    """
    with contextlib.suppress(DamagedObjectError):
        update_directory(store, read_manifest(store, key), staging)


def restore_checkpoint(
    store: Store,
    epoch: Epoch,
    directory: Path,
    first_epoch: int = 0,
    accepts: Callable[[Path], bool] | None = None,
    staging: Path | None = None,
) -> str | None:
    """Replace the job's records by those of its furthest usable checkpoint, and return that key.

    Return None, with the records unchanged, if no epoch from `first_epoch` to `epoch` has one.
    `accepts` gets a directory with a checkpoint's records, snapshot and settings. `staging` is a
    directory of `stage_checkpoint` on the same file system, which this consumes.
    """
    own_staging, tried_keys = directory / layout.STAGING_DIRECTORY, set[str]()
    if staging and staging.exists():
        remove_entries(directory, [layout.STAGING_DIRECTORY])
        staging.rename(own_staging)
    # A former holder that still runs deletes its checkpoints as it adds others.
    while key := _find_untried_key(store, epoch, first_epoch, tried_keys):
        tried_keys.add(key)
        try:
            manifest = read_manifest(store, key)
            if manifest.identity != epoch.identity:
                continue
            update_directory(store, manifest, own_staging)
            if accepts is None or accepts(own_staging):
                _install_checkpoint(manifest, get_checkpoint_name(key), directory)
                return key
        except (DamagedObjectError, InputError, JobError, RestartError, FileNotFoundError) as error:
            if is_caused_by_storage(error):
                raise
            _logger.info("Job %s cannot continue from %s: %s", epoch.job_name, key, error)
    shutil.rmtree(own_staging, ignore_errors=True)
    return None


def _find_untried_key(store: Store, epoch: Epoch, first_epoch: int, tried: set[str]) -> str | None:
    keys = list_checkpoint_keys(store, epoch.job_name, first_epoch)
    keys = [key for key in keys if key not in tried and parse_job_key(key)[1] <= epoch.number]
    return keys[0] if keys else None


def _install_checkpoint(manifest: Manifest, name: str, directory: Path) -> None:
    """Raise JobError or RestartError if the staged checkpoint cannot replace the job's records."""
    staging = directory / layout.STAGING_DIRECTORY
    known_digests = list_known_digests(manifest, staging)
    for parent in (layout.VERSION_DIRECTORY, layout.AUDIT_DIRECTORY):
        (staging / parent).mkdir(exist_ok=True)
    restore_merged_payloads(staging)
    (checkpoints := CheckpointStore(staging)).load_checkpoints(
        lambda item: item.time_us == int(name)
    )
    if not checkpoints.checkpoints:
        raise JobError("the checkpoint is incomplete, or of another build")
    extract_checkpoint_disks(staging, staging)  # They replace the job's own disks.
    remove_index(staging)
    remove_entries(staging, DESCRIPTION_NAMES)
    unchanged_names = [
        name for name in manifest.files if not name.startswith(f"{layout.PAYLOAD_DIRECTORY}/")
    ]
    accept_staged_records(directory, 0, known_digests, unchanged_names)
