"""Gives a job the result that its launcher has received from a worker and staged."""

from pathlib import Path

import msgspec

from orbitsplit.errors import RestartError
from orbitsplit.experiment.job.continuation.checkpoint_copy import count_copied_versions
from orbitsplit.experiment.job.continuation.received_records import accept_staged_records
from orbitsplit.experiment.job.saved_verdict import load_saved_verdict
from orbitsplit.records.files import Stamp, link_or_copy_file
from orbitsplit.records.layout import STAGING_DIRECTORY
from orbitsplit.records.ownership import remove_entries

RECEIPT_FILE = f"{STAGING_DIRECTORY}/.receipt"


class Receipt(msgspec.Struct):
    """What the launcher knows of the result's files, so that none is read or synced again."""

    digests: dict[str, tuple[Stamp, str]]
    sources: dict[str, str]  # the path in the checkpoint's copy of each file that is complete there


def install_result(directory: Path) -> bool:
    """Return whether its verdict is current. Raise RestartError if a part of it is lost."""
    staging, version_count = directory / STAGING_DIRECTORY, count_copied_versions(directory)
    try:
        receipt = msgspec.msgpack.decode((directory / RECEIPT_FILE).read_bytes(), type=Receipt)
        (directory / RECEIPT_FILE).unlink()
        linked_names = [
            name
            for name, path in receipt.sources.items()
            if link_or_copy_file(path, f"{staging}/{name}")
        ]
    except FileNotFoundError as error:
        remove_entries(directory, [STAGING_DIRECTORY])
        raise RestartError(f"the launcher's copy of the result has lost a file: {error}") from error
    accept_staged_records(directory, version_count, receipt.digests, linked_names)
    return load_saved_verdict(directory, receipt.digests) is not None
