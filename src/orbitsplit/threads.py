"""Short-lived threads for one large computation. None outlives its call, so forking stays safe."""

import contextlib
import contextvars
import os
import sys
import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

MAX_THREAD_COUNT = 8  # The callers are limited by memory bandwidth beyond that.
_SWITCH_INTERVAL_S = 1e-4  # At the default of 5 ms, a reader gets 200 chunks a second.
_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


def map_in_threads(function: Callable[[_Item], _Result], items: Sequence[_Item]) -> list[_Result]:
    """Return `function` of each item, or raise the exception of the first item that has one.

    The calling thread takes items too, so a limit on threads only costs time.
    """
    if len(items) == 1:
        return [function(items[0])]
    pending, results = deque(enumerate(items)), list[Any]([None] * len(items))
    errors: dict[int, BaseException] = {}

    def compute_items() -> None:
        with contextlib.suppress(IndexError):  # `pending` is empty
            while True:
                index, item = pending.popleft()
                try:
                    results[index] = function(item)
                except BaseException as error:
                    errors[index] = error

    threads = []
    with contextlib.suppress(RuntimeError):  # No thread can be started.
        for _ in range(min(len(os.sched_getaffinity(0)), MAX_THREAD_COUNT, len(items)) - 1):
            thread = threading.Thread(target=contextvars.copy_context().run, args=[compute_items])
            thread.start()
            threads.append(thread)
    compute_items()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[min(errors)]
    return results


@contextlib.contextmanager
def run_beside_interpreter(function: Callable[[], object]) -> Iterator[None]:
    """Call `function`, which mostly runs without the GIL, in a thread during a block that holds it."""
    interval_s = sys.getswitchinterval()
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    try:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(function)
            yield
        future.result()
    finally:
        sys.setswitchinterval(interval_s)
