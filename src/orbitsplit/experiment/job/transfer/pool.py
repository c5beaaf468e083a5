"""Runs transfers in other processes, so that they share no GIL and no lock with a command's control path."""

import contextlib
import errno
import logging
import os
import pickle
import queue
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from logging.handlers import BufferingHandler
from typing import Any, ParamSpec, TypeVar

from orbitsplit.experiment.store.child_process import start_child_process

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Call = tuple[Future[Any], Callable[[], Any]]


class TransferPool:
    """Calls begin in the order of their submission. A process starts when no other is idle."""

    def __init__(self, max_process_count: int) -> None:
        self._max_process_count = max_process_count
        self._calls: queue.SimpleQueue[_Call | None] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._thread_count = self._call_count = 0  # the calls that are queued or running
        self._processes: set[subprocess.Popen[bytes]] = set()
        self._is_closed = False

    def submit(
        self,
        function: Callable[_Parameters, _Result],
        *arguments: _Parameters.args,
        **options: _Parameters.kwargs,
    ) -> Future[_Result]:
        """If the call's process dies, the future has an OSError with EIO."""
        future = Future[_Result]()
        with self._lock:
            self._calls.put((future, partial(function, *arguments, **options)))
            self._call_count += 1
            if self._thread_count < min(self._call_count, self._max_process_count):
                threading.Thread(target=self._forward_calls, daemon=True).start()
                self._thread_count += 1
        return future

    def close(self) -> None:
        """Kill the processes. Their calls and the queued ones fail."""
        with self._lock:
            self._is_closed = True
            for process in self._processes:
                process.kill()
            for _ in range(self._thread_count):
                self._calls.put(None)

    def _forward_calls(self) -> None:
        process = None
        while call := self._calls.get():
            future, function = call
            result, error = None, None
            if is_active := future.set_running_or_notify_cancel():
                try:
                    request = pickle.dumps(function)
                    process = process or self._start_process()
                    result, error = _exchange_messages(process, request)
                except Exception as own_error:
                    self._stop_process(process)
                    error, process = own_error, None
            with self._lock:
                self._call_count -= 1
            if is_active:
                future.set_exception(error) if error else future.set_result(result)
        self._stop_process(process)

    def _start_process(self) -> subprocess.Popen[bytes]:
        with self._lock:
            if self._is_closed:
                raise OSError(errno.EIO, "the transfer pool is closed")
            self._processes.add(process := start_child_process(serve_calls))
        return process

    def _stop_process(self, process: subprocess.Popen[bytes] | None) -> None:
        if process:
            with self._lock:
                self._processes.discard(process)
            with contextlib.suppress(BrokenPipeError), process:
                process.kill()


def _exchange_messages(
    process: subprocess.Popen[bytes], request: bytes
) -> tuple[object, BaseException | None]:
    assert process.stdin and process.stdout
    try:
        process.stdin.write(request)
        process.stdin.flush()
        result, error, log_entries = pickle.load(process.stdout)
    except (BrokenPipeError, EOFError, pickle.UnpicklingError) as cause:
        raise OSError(errno.EIO, f"transfer process {process.pid} has died") from cause
    for name, level, message in log_entries:
        logging.getLogger(name).log(level, "%s", message)
    return result, error


def serve_calls() -> None:
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    logging.basicConfig(level=logging.INFO, handlers=[handler := BufferingHandler(sys.maxsize)])
    with contextlib.suppress(EOFError, BrokenPipeError):
        while True:
            function, result, error = pickle.load(sys.stdin.buffer), None, None
            try:
                result = function()
            except Exception as raised:
                (error := raised).add_note("".join(traceback.format_exception(raised)))
            entries = [(item.name, item.levelno, item.getMessage()) for item in handler.buffer]
            handler.flush()
            replies.write(pickle.dumps((result, error, entries)))
            replies.flush()
