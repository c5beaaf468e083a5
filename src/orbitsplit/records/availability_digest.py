"""The digest in `summary.json` that ties `links/availability.log` to its job.

No other record confirms that log, so the log of another job could excuse any delay. The digest
depends only on the rows, and not on their frames.
"""

import hashlib
import itertools
from array import array
from collections.abc import Iterable

import numpy as np

from orbitsplit.records.events import SensorAvailability

AVAILABILITY_DIGEST_KEY = "availability_sha256"


def compute_availability_digest(rows: Iterable[SensorAvailability]) -> str:
    """docs/reference/run-directory.md defines the hashed bytes."""
    digest = hashlib.sha256()
    for row in rows:
        numbers = array("q", (row.time_us, row.end_us, len(row.relays)))
        numbers.extend(itertools.chain.from_iterable(row.iterate_periods()))
        digest.update(np.asarray(numbers, "<i8").data)
    return digest.hexdigest()
