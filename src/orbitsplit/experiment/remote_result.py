"""Unpacks the run directory that a cluster's worker has sent, and gives the job its records."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from orbitsplit.backends.cluster.archive import Archive, unpack_files
from orbitsplit.experiment.continuation.checkpoint_copy import count_copied_versions
from orbitsplit.experiment.continuation.installation import create_staging_directory
from orbitsplit.experiment.continuation.received_records import accept_staged_records
from orbitsplit.records.layout import PROBE_CLIPS_FILE

THREAD_COUNT = 4


def unpack_result(directory: Path, archive_directory: Path) -> None:
    """Each file of `archive_directory`, which is deleted, is an encoded `Archive`.

    Raise RestartError if the worker has lost a part of the result.
    """
    staging = create_staging_directory(directory)

    def unpack_part(path: Path) -> None:
        archive = msgspec.msgpack.decode(path.read_bytes(), type=Archive)
        if PROBE_CLIPS_FILE in archive:  # An archive has no modes.
            (staging / PROBE_CLIPS_FILE).touch(0o600)
        unpack_files(staging, archive)
        path.unlink()

    with ThreadPoolExecutor(THREAD_COUNT) as threads:
        list(threads.map(unpack_part, list(archive_directory.iterdir())))
    archive_directory.rmdir()
    accept_staged_records(directory, count_copied_versions(directory))
