"""How many processes a pool has. The launcher imports this module, so it imports no NumPy."""

import math
from typing import NamedTuple

MAX_WORKER_COUNT = 96  # with a connection from each relay's host, within 1,024 descriptors
# Over the pools of a sweep's jobs with the user's code. Each job leaves its workers idle at times.
OWN_WORKERS_PER_CORE = 2


class PoolSize(NamedTuple):
    worker_count: int
    is_split: bool  # each worker has a second process, for the sensors' half

    @property
    def process_count(self) -> int:
        return 1 + self.worker_count * (1 + self.is_split)


def choose_pool_size(core_count: float, host_count: int, relay_count: int) -> PoolSize:
    """Return a worker for each core. Where relays share hosts, the halves share a worker."""
    worker_count = min(math.ceil(core_count), host_count, relay_count, MAX_WORKER_COUNT)
    return PoolSize(worker_count, is_split=host_count > relay_count)


def count_worker_share(core_count: float, job_count: int) -> int:
    """Return how many workers of its own one of `job_count` jobs on standing hosts may have."""
    return math.ceil(OWN_WORKERS_PER_CORE * core_count / max(job_count, 1))
