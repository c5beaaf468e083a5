"""Gives a job the result that its launcher has received from a worker and staged."""

from pathlib import Path

import msgspec

from orbitsplit.experiment.continuation.checkpoint_copy import count_copied_versions
from orbitsplit.experiment.continuation.received_records import accept_staged_records
from orbitsplit.experiment.saved_verdict import load_saved_verdict
from orbitsplit.records.files import Stamp
from orbitsplit.records.layout import STAGING_DIRECTORY

RECEIPT_FILE = f"{STAGING_DIRECTORY}/.receipt"


class Receipt(msgspec.Struct):
    """What the launcher knows of the staged files, so that none is read or synced again."""

    digests: dict[str, tuple[Stamp, str]]
    synced_names: list[str]


def install_result(directory: Path) -> bool:
    """Return whether its verdict is current. Raise RestartError if the worker has lost a part of it."""
    receipt = msgspec.msgpack.decode((directory / RECEIPT_FILE).read_bytes(), type=Receipt)
    (directory / RECEIPT_FILE).unlink()
    version_count = count_copied_versions(directory)
    accept_staged_records(directory, version_count, receipt.digests, receipt.synced_names)
    return load_saved_verdict(directory, receipt.digests) is not None
