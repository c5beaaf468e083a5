"""Fills a staging directory with a job's result, syncs it, and compares it with the stored job."""

import errno
import itertools
import os
import shutil
from pathlib import Path

from orbitsplit.experiment.job.continuation.received_records import find_result_defect
from orbitsplit.experiment.job.output_directory import share_job_files
from orbitsplit.experiment.job.transfer.artifacts import collect_artifacts
from orbitsplit.experiment.job.transfer.keys import parse_job_key
from orbitsplit.experiment.job.transfer.result_upload import (
    ResultDefectError,
    list_damaged_inputs,
    list_result_tree,
)
from orbitsplit.experiment.store import Store, read_manifest
from orbitsplit.experiment.store.concurrency import call_concurrently
from orbitsplit.experiment.store.download import (
    list_known_digests,
    list_parents,
    remove_index,
    update_directory,
    verify_directory,
)
from orbitsplit.records.files import KnownDigests, link_or_copy_file, sync_directory, sync_paths
from orbitsplit.records.permissions import create_shared_directory


def stage_result(store: Store, key: str, staging: Path, stored_directory: Path) -> None:
    """Make `staging` the result `key`, with every epoch's artifacts. It may hold a checkpoint.

    Raise DamagedObjectError, or ResultDefectError if the result may not replace `stored_directory`.
    """
    update_directory(store, manifest := read_manifest(store, key), staging)
    verify_directory(store, manifest, staging)
    if defect := _find_defect(stored_directory, staging, list_known_digests(manifest, staging)):
        raise ResultDefectError(defect)
    collect_artifacts(store, parse_job_key(key)[0], staging)
    remove_index(staging)
    share_job_files(staging)
    sync_paths([staging, staging.parent])


def stage_local_result(directory: Path, staging: Path, stored_directory: Path) -> None:
    """Like `stage_result`, for a job in `directory`. After an error, `staging` is absent.

    The copy is checked, since that is what gets installed. No parent of `staging` is created.
    """
    try:
        shutil.rmtree(staging, ignore_errors=True)
        _copy_result(directory, staging)
        if defect := _find_defect(stored_directory, staging, {}):
            if not _find_defect(stored_directory, directory, {}):
                raise OSError(errno.EIO, f"the copy {defect}", str(staging))
            raise ResultDefectError(defect)
    except BaseException:
        shutil.rmtree(staging, ignore_errors=True)
        raise


def _copy_result(directory: Path, staging: Path) -> None:
    """On a network file system each request is a round trip, so the files are copied concurrently."""
    names, empty_directories = list_result_tree(directory)
    parents = sorted(list_parents(names, empty_directories))
    create_shared_directory(staging)
    for _, level in itertools.groupby(sorted(parents, key=_count_parts), _count_parts):
        call_concurrently(create_shared_directory, (staging / name for name in level))
    call_concurrently(lambda name: link_or_copy_file(directory / name, staging / name), names)
    share_job_files(staging)
    sync_paths([staging / name for name in (*names, *parents, "")])
    sync_directory(staging.parent)


def _count_parts(name: str) -> int:
    return name.count("/")


def _find_defect(stored_directory: Path, directory: Path, digests: KnownDigests) -> str | None:
    """An input that is already damaged in the stored job is no defect."""
    defect = find_result_defect(stored_directory, directory, digests)
    if not defect and (lost_names := list_damaged_inputs(directory, digests)):
        lost_names -= list_damaged_inputs(stored_directory, {})
        defect = f"lacks an intact {min(lost_names)}" if lost_names else None
    os.scandir(stored_directory.parent).close()  # An unmounted job would seem to have no records.
    return defect
