"""Figures that the checks and the report share."""

from collections.abc import Iterable

import numpy as np

from orbitsplit.records.events import ReaderAdopted, RelayAdopted, SensorAdopted
from orbitsplit.verify.links import IntArray

Adoption = RelayAdopted | SensorAdopted | ReaderAdopted


def list_commit_times(adoptions: Iterable[Adoption]) -> list[tuple[int, int]]:
    """Return (time_us, version) for each time that a client saw a version newer than all."""
    commits, latest_version = [], 0
    for time_us, version in sorted((row.time_us, row.version) for row in adoptions):
        if version > latest_version:
            commits.append((time_us, version))
            latest_version = version
    return commits


def compute_inclusion_waits(
    inclusions: Iterable[tuple[IntArray | int, int]], relay_count: int, latest_version: int
) -> list[int]:
    """Return each relay's longest wait in versions, given (relays, version) in version order.

    A relay that is in every version waits 1. The first wait starts at version 0, and the last
    is at least the distance to the version after `latest_version`.
    """
    last_versions, longest_waits = np.zeros((2, relay_count), np.int64)
    for relays, version in inclusions:
        longest_waits[relays] = np.maximum(longest_waits[relays], version - last_versions[relays])
        last_versions[relays] = version
    return list(np.maximum(longest_waits, latest_version + 1 - last_versions).tolist())
