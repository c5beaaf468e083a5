"""Runs a store's requests in threads, since each one mostly waits for a disk or a network."""

import threading
from collections.abc import Callable, Iterable
from typing import TypeVar

REQUEST_THREAD_COUNT = 8
_Item = TypeVar("_Item")


class RequestGroup:
    """A context that waits for its calls at its exit, and raises the error of the first that fails.

    The threads are daemons, because a call to a lost file server may never return.
    """

    def __init__(self, thread_count: int = REQUEST_THREAD_COUNT) -> None:
        self._thread_count = thread_count
        self._free_threads = threading.Semaphore(thread_count)
        self._errors: list[BaseException] = []

    def __enter__(self) -> "RequestGroup":
        return self

    def __exit__(self, error_class: type[BaseException] | None, *_: object) -> None:
        if error_class is None or issubclass(error_class, Exception):
            for _index in range(self._thread_count):
                self._free_threads.acquire()
            self._free_threads.release(self._thread_count)
        if error_class is None:
            self._raise_error()

    def start_call(self, function: Callable[[], object]) -> None:
        """Block while all threads are busy, which bounds the memory of the pending calls."""

        def call_function() -> None:
            try:
                function()
            except BaseException as error:
                self._errors.append(error)
            finally:
                self._free_threads.release()

        self._raise_error()
        self._free_threads.acquire()
        try:
            threading.Thread(target=call_function, daemon=True).start()
        except RuntimeError:  # The process limit allows no thread.
            call_function()

    def _raise_error(self) -> None:
        if self._errors:
            raise self._errors[0]


def call_concurrently(
    function: Callable[[_Item], object],
    items: Iterable[_Item],
    thread_count: int = REQUEST_THREAD_COUNT,
) -> None:
    """Call `function` with each item. No call begins after one has failed."""
    pending = list(items)[::-1]

    def consume_items() -> None:
        try:
            while True:
                try:
                    item = pending.pop()
                except IndexError:
                    return
                function(item)
        finally:
            pending.clear()

    with RequestGroup() as group:
        for _ in range(min(thread_count, len(pending))):
            group.start_call(consume_items)
