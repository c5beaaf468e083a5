"""Puts the run directory that a cluster's worker has sent in place of the launcher's."""

import os
import shutil
from pathlib import Path

import msgspec

from orbitsplit.backends.cluster.archive import Archive, unpack_files
from orbitsplit.experiment.output_directory import clear_run_directory
from orbitsplit.records.files import sync_directory, sync_tree
from orbitsplit.records.layout import (
    REMOTE_RESULT_FILE,
    RUN_FILE,
    STAGING_DIRECTORY,
    SUMMARY_FILE,
)

# They mark a job as begun and as complete, so each moves once all before it are durable.
_LAST_NAMES = (RUN_FILE, SUMMARY_FILE)


def unpack_result(directory: Path) -> None:
    staging = directory / STAGING_DIRECTORY
    archive = msgspec.msgpack.decode((directory / REMOTE_RESULT_FILE).read_bytes(), type=Archive)
    shutil.rmtree(staging, ignore_errors=True)
    staging.mkdir()
    unpack_files(staging, archive)
    sync_tree(staging)
    clear_run_directory(directory, (STAGING_DIRECTORY,))
    names = os.listdir(staging)
    for name in set(names).difference(_LAST_NAMES):
        (staging / name).rename(directory / name)
    for name in filter(names.__contains__, _LAST_NAMES):
        sync_directory(directory)
        (staging / name).rename(directory / name)
    staging.rmdir()
