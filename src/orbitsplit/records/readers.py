"""The processes that read a run's records in parallel."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor
from typing import TypeVar

from orbitsplit.process_pool import map_in_pool
from orbitsplit.records.run import Run
from orbitsplit.system_limits import count_workers, read_memory_allowance

MAX_READER_COUNT = 12  # With these, the check of a job of 200 relays stays below 1 GiB.
MIN_PARALLEL_ROUND_COUNT = 4000  # of all relays; one process takes about a second for them
_RELAYS_PER_MERGE = 50  # The check of a version's bytes costs as much as that of their rounds.
_READER_BYTE_COUNT = 100 * 2**20

Item = TypeVar("Item")
Result = TypeVar("Result")


def count_readers(run: Run, process_limit: int | None = None) -> int:
    """Return how many processes should read the logs of `run`. Forks do not pay for a small one."""
    relay_count = max(run.node_table.relay_count, _RELAYS_PER_MERGE)
    if len(run.list_manifest_paths()) * relay_count < MIN_PARALLEL_ROUND_COUNT:
        return 1
    memory_limit = max(read_memory_allowance().amount // 2 // _READER_BYTE_COUNT, 1)
    return min(process_limit or count_workers(), MAX_READER_COUNT, memory_limit)


def map_in_readers(
    function: Callable[[Item], Result], items: Sequence[Item], reader_count: int
) -> Iterator[Result]:
    """Yield `function` of each item, in order. This process takes over if a reader is lost."""
    result_count, reader_count = 0, min(reader_count, len(items))
    if reader_count > 1:
        with contextlib.suppress(BrokenExecutor, BlockingIOError):  # killed, or not started
            for result in map_in_pool(function, items, reader_count):
                result_count += 1
                yield result
    yield from map(function, items[result_count:])
