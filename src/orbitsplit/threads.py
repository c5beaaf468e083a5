"""Short-lived threads for one large computation. None outlives its call, so forking stays safe."""

import contextlib
import contextvars
import os
import threading
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

MAX_THREAD_COUNT = 8  # The callers are limited by memory bandwidth beyond that.
MIN_MEAN_FILE_BYTE_COUNT = 1 << 17  # With smaller files, threads mostly contend for the GIL.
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


def map_file_names(
    function: Callable[[str], _Result], directory: Path, names: Sequence[str]
) -> list[_Result]:
    """Return `function` of each of `names`, in threads if those files of `directory` are large."""
    byte_count = 0
    for name in names:
        with contextlib.suppress(OSError):  # `function` judges an absent file.
            byte_count += os.path.getsize(f"{directory}/{name}")
    if byte_count < MIN_MEAN_FILE_BYTE_COUNT * len(names):
        return list(map(function, names))
    return map_in_threads(function, names)
