"""Spreads a report's work over forked processes, which inherit its inputs."""

import contextlib
import os
import pickle
import threading
from collections.abc import Callable, Sequence
from typing import BinaryIO, TypeVar

from orbitsplit.system_limits import count_workers

MAX_PROCESS_COUNT = 12  # The forks are serial, and each takes as long as a job's page.
Item = TypeVar("Item")
Result = TypeVar("Result")


def map_in_processes(
    function: Callable[[Item], Result], items: Sequence[Item], min_batch_size: int = 1
) -> list[Result]:
    """Return `function` of each item. Only the results are pickled.

    This process repeats a batch whose process has failed, and so raises any error itself.
    """
    process_count = min(len(items) // min_batch_size, count_workers(), MAX_PROCESS_COUNT)
    if process_count < 2 or threading.active_count() > 1:  # Another thread may hold a lock.
        return list(map(function, items))
    batches = [items[index::process_count] for index in range(process_count)]
    children: dict[int, tuple[int, BinaryIO]] = {}
    with contextlib.suppress(BlockingIOError):  # the process limit
        for index, batch in enumerate(batches):
            children[index] = _fork_batch(function, batch)
    results: dict[int, list[Result]] = {}
    for index, (pid, stream) in children.items():
        with stream:
            content = stream.read()
        if not os.waitpid(pid, 0)[1]:
            results[index] = pickle.loads(content)
    for index, batch in enumerate(batches):
        if index not in results:
            results[index] = list(map(function, batch))
    return [results[index % process_count][index // process_count] for index in range(len(items))]


def _fork_batch(function: Callable[[Item], object], batch: Sequence[Item]) -> tuple[int, BinaryIO]:
    reader, writer = os.pipe()
    stream = os.fdopen(reader, "rb")
    with os.fdopen(writer, "wb") as output:
        if pid := os.fork():
            return pid, stream
        try:
            stream.close()
            pickle.dump(list(map(function, batch)), output)
            output.close()
            os._exit(0)
        finally:
            os._exit(1)
