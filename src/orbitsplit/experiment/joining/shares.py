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

    It leaves jobs only for a command that has room for them.
    """
    share = open_job_count / sum(load.core_count for load in (own, *others))  # of a core
    reserved_count = sum(
        max(math.ceil(share * load.core_count - 1e-9) - load.job_count, 0)
        for load in others
        if load.has_room
    )
    free_count = open_job_count - sum(load.job_count for load in (own, *others))
    own_count = math.ceil(share * own.core_count - 1e-9) - own.job_count
    return min(max(own_count, free_count - reserved_count, 0), free_count)


def should_hand_over(own: Load, others: Sequence[Load]) -> bool:
    """Return whether a command should release a job for an idle one. No job is free."""
    open_job_count = sum(load.job_count for load in (own, *others))
    lighter = own._replace(job_count=own.job_count - 1)
    return (
        own.job_count > 1
        and not count_claimable_jobs(lighter, others, open_job_count)
        and any(
            HANDOVER_LOAD_RATIO * (load.job_count + 1) / load.core_count
            <= own.job_count / own.core_count
            for load in others
            if load.has_room
        )
    )
