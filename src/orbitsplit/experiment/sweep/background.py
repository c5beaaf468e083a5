"""Calls that may wait for a store. Their threads are daemons, because such a call may never return."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

_Result = TypeVar("_Result")


def start_call(function: Callable[[], _Result]) -> Future[_Result]:
    future = Future[_Result]()

    def call_function() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    try:
        threading.Thread(target=call_function, daemon=True).start()
    except RuntimeError:  # The process limit allows no thread.
        call_function()
    return future
