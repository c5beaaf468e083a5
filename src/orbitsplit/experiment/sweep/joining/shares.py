"""Divides a sweep's remaining jobs among its commands, in proportion to their cores."""

import math
from collections.abc import Sequence
from typing import NamedTuple

HANDOVER_LOAD_RATIO = 2  # A smaller imbalance does not pay for the restart of a job.


class Load(NamedTuple):
    core_count: float
    job_count: int  # that the command holds
    has_room: bool = True


def count_claimable_jobs(own: Load, others: Sequence[Load], open_job_count: int) -> int:
    """Return how many more jobs a command may claim. `open_job_count` includes the held ones.

    Each free job is for the command with room that then has the fewest for each core. An idle command
    may always take one, so that none waits for another.
    """
    free_count = open_job_count - sum(load.job_count for load in (own, *others))
    for count in range(1, free_count + 1):
        jobs_per_core = (own.job_count + count) / own.core_count
        reserved_count = sum(
            max(math.ceil(jobs_per_core * load.core_count - 1e-9) - 1 - load.job_count, 0)
            for load in others
            if load.has_room
        )
        if count + reserved_count > free_count and own.job_count + count > 1:
            return count - 1
    return max(free_count, 0)


def should_hand_over(own: Load, others: Sequence[Load]) -> bool:
    """Return whether a command should release a job for an idle one. No job is free."""
    return own.job_count > 1 and any(
        HANDOVER_LOAD_RATIO * (load.job_count + 1) / load.core_count
        <= own.job_count / own.core_count
        for load in others
        if load.has_room
    )
