"""Maps a function over items in forked processes, which inherit it and so need not pickle it."""

import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.process import BaseProcess
from typing import Any, TypeVar, cast

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_inherited_functions: list[Callable[[Any], Any]] = []  # in a process of a pool


def can_fork() -> bool:
    """Another thread may hold a lock, which a child would never see released."""
    return threading.active_count() == 1 and not multiprocessing.current_process().daemon


def map_in_pool(
    function: Callable[[_Item], _Result],
    items: Iterable[_Item],
    worker_count: int,
    is_thread_safe: bool = False,
) -> Generator[_Result, None, None]:
    """Yield the results in order. A process that cannot fork uses threads, or only its own."""
    pool: Executor
    if worker_count > 1 and can_fork():
        context = multiprocessing.get_context("fork")
        pool = ProcessPoolExecutor(worker_count, context, _start_worker, (function,))
        function = _call_inherited_function
    elif worker_count > 1 and is_thread_safe:
        pool = ThreadPoolExecutor(worker_count)
    else:
        yield from map(function, items)
        return
    try:
        yield from pool.map(function, items)
    finally:
        pool.shutdown(cancel_futures=True)


def _call_inherited_function(item: object) -> Any:
    return _inherited_functions[-1](item)


def _start_worker(function: Callable[[Any], Any]) -> None:
    """Leave Ctrl-C to the parent, and exit if it is killed."""
    _inherited_functions.append(function)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)

    def exit_after_parent() -> None:
        cast(BaseProcess, multiprocessing.parent_process()).join()
        os._exit(1)

    threading.Thread(target=exit_after_parent, daemon=True).start()
