"""The processes that read a run's records in parallel."""

import contextlib
import gc
import itertools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import BrokenExecutor
from typing import TypeVar

from orbitsplit.process_pool import map_in_pool
from orbitsplit.records.run import Run
from orbitsplit.system_limits import count_core_share, count_workers, read_memory_allowance

MAX_READER_COUNT = 12
# With fewer readers for a larger index, a check of 200 relays stays below 1 GiB for about 20 weeks.
_READER_BUDGET_BYTE_COUNT = 900 * 2**20  # for the index and the readers
_TYPICAL_READER_BYTE_COUNT = 60 * 2**20
_WINDOW_BYTES_PER_ROUND = 5000
_INDEX_BYTES_PER_ROUND = 140  # with the pages that the readers copy
MIN_PARALLEL_ROUND_COUNT = 4000  # of all relays; one process takes about a second for them
_RELAYS_PER_MERGE = 50  # The check of a version's bytes costs as much as that of their rounds.
_READER_BYTE_COUNT = 100 * 2**20
_BYTES_PER_RELAY = 2**14  # A window has at least one version.
_BATCHES_PER_READER = 8
_GC_THRESHOLD = 100_000  # allocations

Item = TypeVar("Item")
Result = TypeVar("Result")


def count_readers(run: Run, process_limit: int | None = None) -> int:
    """Return how many processes should read the logs of `run`."""
    relay_count = run.node_table.relay_count
    max_count = _count_useful_readers(_count_rounds(len(run.list_manifest_paths()), relay_count))
    if max_count == 1:
        return 1
    byte_count = _READER_BYTE_COUNT + relay_count * _BYTES_PER_RELAY
    memory_limit = max(read_memory_allowance().amount // 2 // byte_count, 1)
    return min(process_limit or count_workers(), max_count, memory_limit)


def estimate_reader_bytes(version_count: int, relay_count: int, core_count: int) -> int:
    """Return the memory of a run's index and readers, if `count_readers` finds enough of it."""
    round_count = _count_rounds(version_count, relay_count)
    reader_count = min(_count_useful_readers(round_count), core_count)
    window_byte_count = min(
        version_count * relay_count * _WINDOW_BYTES_PER_ROUND,
        reader_count * _TYPICAL_READER_BYTE_COUNT,
    )
    return round_count * _INDEX_BYTES_PER_ROUND + window_byte_count


def _count_rounds(version_count: int, relay_count: int) -> int:
    return version_count * max(relay_count, _RELAYS_PER_MERGE)


def _count_useful_readers(round_count: int) -> int:
    if round_count < MIN_PARALLEL_ROUND_COUNT:  # Forks do not pay for a small run.
        return 1
    index_byte_count = round_count * _INDEX_BYTES_PER_ROUND
    # If the index alone nearly fills the budget, one reader would be slow for no gain.
    spare_byte_count = max(_READER_BUDGET_BYTE_COUNT - index_byte_count, index_byte_count // 4)
    return min(spare_byte_count // _TYPICAL_READER_BYTE_COUNT, MAX_READER_COUNT)


@contextlib.contextmanager
def collect_garbage_rarely() -> Iterator[None]:
    """Rows have no cycles, and the usual searches for them take a fifth of a reader's time."""
    thresholds = gc.get_threshold()
    gc.set_threshold(max(thresholds[0], _GC_THRESHOLD))
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


def map_small_items(
    function: Callable[[Item], Result], items: Sequence[Item], reader_count: int
) -> Iterator[Result]:
    """Like `map_in_readers`, for items that can be cheaper than a message to a reader."""
    size = len(items) // (_BATCHES_PER_READER * reader_count) + 1
    batches = [items[start : start + size] for start in range(0, len(items), size)]
    results = map_in_readers(lambda batch: list(map(function, batch)), batches, reader_count)
    return itertools.chain.from_iterable(results)


def map_in_readers(
    function: Callable[[Item], Result], items: Sequence[Item], reader_count: int
) -> Iterator[Result]:
    """Yield `function` of each item, in order. This process takes over if a reader is lost.

    A sweep's jobs can end together, so each starts only its share of readers.
    """
    result_count, reader_count = 0, min(reader_count, len(items), count_core_share())
    if reader_count > 1:
        with contextlib.suppress(BrokenExecutor, BlockingIOError):  # killed, or not started
            for result in map_in_pool(function, items, reader_count):
                result_count += 1
                yield result
    yield from map(function, items[result_count:])
