"""The worker processes of a dispatcher: it starts them, and replaces those that die."""

import contextlib
import math
import os
import signal
import socket
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import partial

from orbitsplit.backends.forking import fork_child, fork_children
from orbitsplit.backends.processes import become_subreaper
from orbitsplit.backends.workers.dispatcher import Dispatcher
from orbitsplit.backends.workers.priority import list_idle_cores

RESIZE_INTERVAL_S = 0.25
# Until workers under SCHED_IDLE are tried again. Each attempt that fails can stall the rounds for 4 s.
MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S, RETRY_DELAY_FACTOR = 20.0, 1280.0, 4
# Takes the core for SCHED_IDLE, if any, and the connection to the dispatcher.
WorkerMain = Callable[[int | None, socket.socket], None]


class Workers(ABC):
    def __init__(self, dispatcher: Dispatcher, run_worker: WorkerMain, max_count: int) -> None:
        self._dispatcher = dispatcher
        self._run_worker = run_worker
        self._max_count = max_count
        self._pids: set[int] = set()

    @abstractmethod
    def assign_rounds(self) -> float | None:
        """Also start or retire workers. Return the longest time until the next call."""

    def kill_workers(self) -> None:
        for pid in self._pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        _reap_children(0)

    def _fork_worker(self) -> None:
        self._add_worker(*fork_child(partial(self._run_worker, None)))

    def _add_worker(self, pid: int, stream: socket.socket) -> None:
        self._pids.add(pid)
        self._dispatcher.add_worker(stream, partial(self._handle_loss, pid))

    def _handle_loss(self, pid: int) -> None:
        self._pids.remove(pid)
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
        _reap_children(os.WNOHANG)


class FixedWorkers(Workers):
    """All start at once, under SCHED_IDLE if possible. After a death they have normal priority."""

    def __init__(
        self, dispatcher: Dispatcher, run_worker: WorkerMain, max_count: int, can_pause: bool
    ) -> None:
        """With `can_pause`, the pool later drains, and returns to SCHED_IDLE with new workers."""
        super().__init__(dispatcher, run_worker, max_count)
        self._can_pause = can_pause
        self._idle_streams: list[socket.socket] = []  # of the workers under SCHED_IDLE
        self._retry_delay_s = 0.0
        self._start_workers()

    def assign_rounds(self) -> float | None:
        if (delay_s := self._retry_s - time.monotonic()) <= 0:
            self._dispatcher.retire_workers(0)
            if not self._pids:
                self._dispatcher.retire_workers(self._max_count)
                self._start_workers()
        self._dispatcher.assign_rounds()
        return delay_s if 0 < delay_s < math.inf else None

    def _start_workers(self) -> None:
        self._started_s, self._retry_s = time.monotonic(), math.inf
        idle_cores = dict(enumerate(list_idle_cores(self._max_count)))
        for pid, stream in fork_children(
            range(self._max_count), lambda index, end: self._run_worker(idle_cores.get(index), end)
        ):
            self._add_worker(pid, stream)
            self._idle_streams += [stream] if idle_cores else []

    def _handle_loss(self, pid: int) -> None:
        super()._handle_loss(pid)
        now_s = time.monotonic()
        if self._idle_streams and self._can_pause:
            has_failed_soon = now_s - self._started_s < MIN_RETRY_DELAY_S
            delay_s = RETRY_DELAY_FACTOR * self._retry_delay_s if has_failed_soon else 0.0
            self._retry_delay_s = min(max(delay_s, MIN_RETRY_DELAY_S), MAX_RETRY_DELAY_S)
            self._retry_s = now_s + self._retry_delay_s
        while self._idle_streams:  # It may have been starved, and then the others would follow it.
            with contextlib.suppress(OSError):
                self._idle_streams.pop().shutdown(socket.SHUT_RDWR)
        if now_s < self._retry_s:
            self._fork_worker()


class ElasticWorkers(Workers):
    """A worker is forked only when a round waits, and those beyond the allowed number exit."""

    def __init__(
        self,
        dispatcher: Dispatcher,
        run_worker: WorkerMain,
        max_count: int,
        count_allowed_workers: Callable[[], int],
    ) -> None:
        super().__init__(dispatcher, run_worker, max_count)
        self._count_allowed_workers = count_allowed_workers
        self._allowed_count, self._counted_s = 1, -math.inf
        become_subreaper()

    def assign_rounds(self) -> float | None:
        dispatcher = self._dispatcher
        if (now_s := time.monotonic()) - self._counted_s >= RESIZE_INTERVAL_S:
            self._allowed_count = min(self._count_allowed_workers(), self._max_count)
            self._counted_s = now_s
        dispatcher.retire_workers(self._allowed_count)
        dispatcher.assign_rounds()
        while dispatcher.has_queued_round() and len(self._pids) < self._allowed_count:
            try:
                self._fork_worker()
            except BlockingIOError:  # the process limit
                if not self._pids:
                    raise
                self._allowed_count = len(self._pids)
            dispatcher.assign_rounds()
        return RESIZE_INTERVAL_S


def _reap_children(options: int) -> None:
    """The children include each dead worker's own, which this process has adopted."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, options)[0]:
            pass
