"""Divides a sweep's free jobs among its workers, in proportion to their cores."""

import math
from collections.abc import Sequence
from typing import NamedTuple


class Load(NamedTuple):
    core_count: float
    job_count: int  # that the worker holds
    has_room: bool = True


def count_claimable_jobs(own: Load, others: Sequence[Load], free_count: int, limit: int) -> int:
    """Return how many of `free_count` jobs a worker may claim, up to `limit`.

    Each free job is for the worker with room that then has the fewest for each core. An idle worker
    may always take one, so that none waits for another.
    """
    for count in range(1, min(free_count, limit) + 1):
        jobs_per_core = (own.job_count + count) / own.core_count
        reserved_count = sum(
            max(math.ceil(jobs_per_core * load.core_count - 1e-9) - 1 - load.job_count, 0)
            for load in others
            if load.has_room
        )
        if count + reserved_count > free_count and own.job_count + count > 1:
            return count - 1
    return min(free_count, limit)
