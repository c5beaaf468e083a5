"""Spreads a report's work over forked processes, which inherit its inputs."""

import threading
from collections.abc import Callable, Sequence
from typing import TypeVar

from orbitsplit.backends.forking import map_in_children
from orbitsplit.system_limits import count_workers, read_memory_allowance

MAX_PROCESS_COUNT = 12  # The forks are serial, and each takes as long as a job's page.
PEAK_PROCESS_BYTE_COUNT = 110 << 20  # with the largest figure, and the pages that it copies
Item = TypeVar("Item")
Result = TypeVar("Result")


def map_in_processes(
    function: Callable[[Item], Result], items: Sequence[Item], min_batch_size: int = 1
) -> list[Result]:
    """Return `function` of each item. A process gets at least `min_batch_size` of `items`."""
    affordable_count = read_memory_allowance().amount // PEAK_PROCESS_BYTE_COUNT
    process_count = min(
        len(items) // min_batch_size, count_workers(), MAX_PROCESS_COUNT, affordable_count
    )
    if process_count < 2 or threading.active_count() > 1:  # Another thread may hold a lock.
        return list(map(function, items))
    return map_in_children(function, items, process_count)
