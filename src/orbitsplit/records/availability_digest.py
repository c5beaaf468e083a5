"""The digest in `summary.json` that ties `links/availability.log` to its job.

No other record confirms that log, so the log of another job could excuse any delay. The digest
depends only on the rows, and not on their frames.
"""

import hashlib
from collections.abc import Iterable

import numpy as np

from orbitsplit.records.events import SensorAvailability

AVAILABILITY_DIGEST_KEY = "availability_sha256"


def compute_availability_digest(rows: Iterable[SensorAvailability]) -> str:
    """docs/reference/run-directory.md defines the hashed bytes."""
    digest = hashlib.sha256()
    for row in rows:
        digest.update(np.array((row.time_us, row.end_us, len(row.relays)), "<i8").data)
        digest.update(encode_periods(row))
    return digest.hexdigest()


def encode_periods(row: SensorAvailability) -> bytes:
    """Return the values of `iterate_periods` as little-endian int64."""
    lists = (row.relays, row.start_offsets_us, row.end_offsets_us, row.trainings_us)
    columns = np.array(lists, "<i8")
    columns[1:3] += row.time_us
    return columns.T.tobytes()
