"""Starts a machine's dispatcher and workers, and replaces those that die."""

import contextlib
import math
import os
import signal
import socket
import time
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path
from typing import NamedTuple, Protocol

from orbitsplit.backends.blob_connection import get_local_connection_type
from orbitsplit.backends.forking import fork_child, fork_children
from orbitsplit.backends.peers import create_unix_listener
from orbitsplit.backends.processes import become_subreaper
from orbitsplit.backends.socket_directory import open_short_path
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.workers.dispatcher import Dispatcher
from orbitsplit.backends.workers.halves import LearnerSource
from orbitsplit.backends.workers.priority import list_idle_cores
from orbitsplit.backends.workers.sizing import PoolSize
from orbitsplit.backends.workers.worker import run_worker
from orbitsplit.errors import JobError

SOCKET_NAME = "rounds"
MAX_RESTART_COUNT = 100
RESIZE_INTERVAL_S = 0.25


class PoolNetwork(Protocol):
    """A dispatcher's connections to other machines, which it serves in its own process."""

    poll_interval_s: float

    def exchange_rounds(self) -> None:
        """Called after each batch of events, and at least once in `poll_interval_s`."""

    def close(self) -> None: ...


NetworkFactory = Callable[[Dispatcher, Poller], PoolNetwork]


class PoolSettings(NamedTuple):
    directory: Path  # for the dispatcher's socket
    size: PoolSize
    get_learner: LearnerSource
    create_network: NetworkFactory | None = None
    shares_blobs: bool = False  # as its clients' pollers do
    is_lazy: bool = False  # The workers are forked only when a client connects.
    # With it, a worker is forked only when a round waits, and those beyond its result exit.
    count_allowed_workers: Callable[[], int] | None = None


class WorkerPool:
    """While `poller` is served, a dead dispatcher is replaced. Its clients repeat their requests."""

    def __init__(self, settings: PoolSettings, poller: Poller) -> None:
        self._settings = settings
        self._poller = poller
        self._restart_count = 0
        self._start_dispatcher()

    def close(self) -> None:
        """Return once every process has exited, so that this one inherits their CPU time."""
        self._connection.close()
        os.waitpid(self._pid, 0)

    def _start_dispatcher(self) -> None:
        self._pid, stream = fork_child(partial(_run_dispatcher, self._settings))
        self._connection = Connection(stream, self._poller, _ignore_frame, self._replace_dispatcher)

    def _replace_dispatcher(self) -> None:
        self._restart_count += 1
        if self._restart_count > MAX_RESTART_COUNT:
            raise JobError(f"the dispatcher of training died {MAX_RESTART_COUNT} times")
        os.waitpid(self._pid, 0)
        self._start_dispatcher()


class _WorkerProcesses:
    """The children of a dispatcher's process."""

    def __init__(self, settings: PoolSettings, dispatcher: Dispatcher) -> None:
        self._settings = settings
        self._dispatcher = dispatcher
        self._pids: set[int] = set()
        self._idle_streams: list[socket.socket] = []  # of the workers under SCHED_IDLE
        self._serve_rounds = partial(
            run_worker, settings.get_learner, settings.size.is_split, settings.shares_blobs
        )
        self._allowed_count, self._counted_s = settings.size.worker_count, -math.inf

    def start_workers(self) -> None:
        if self._settings.count_allowed_workers:
            become_subreaper()
            return
        idle_cores = dict(enumerate(list_idle_cores(self._allowed_count)))
        for pid, stream in fork_children(
            range(self._allowed_count),
            lambda index, end: self._serve_rounds(idle_cores.get(index), end),
        ):
            self._add_worker(pid, stream)
            self._idle_streams += [stream] if idle_cores else []

    def assign_rounds(self) -> None:
        """Also adapt the number of workers, if the settings let it vary."""
        dispatcher, settings = self._dispatcher, self._settings
        if settings.count_allowed_workers:
            if (now_s := time.monotonic()) - self._counted_s >= RESIZE_INTERVAL_S:
                allowed_count = min(settings.count_allowed_workers(), settings.size.worker_count)
                self._allowed_count, self._counted_s = allowed_count, now_s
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

    def kill_workers(self) -> None:
        for pid in self._pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        _reap_children(0)

    def _fork_worker(self) -> None:
        self._add_worker(*fork_child(partial(self._serve_rounds, None)))

    def _add_worker(self, pid: int, stream: socket.socket) -> None:
        self._pids.add(pid)
        self._dispatcher.add_worker(stream, partial(self._replace_worker, pid))

    def _replace_worker(self, pid: int) -> None:
        self._pids.remove(pid)
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
        _reap_children(os.WNOHANG)
        while self._idle_streams:  # It may have been starved, and then the others would follow it.
            with contextlib.suppress(OSError):
                self._idle_streams.pop().shutdown(socket.SHUT_RDWR)
        if not self._settings.count_allowed_workers:
            self._fork_worker()


def _run_dispatcher(settings: PoolSettings, parent_stream: socket.socket) -> None:
    poller = Poller(settings.shares_blobs)
    dispatcher = Dispatcher(poller)
    workers = _WorkerProcesses(settings, dispatcher)

    def accept_client(mask: int) -> None:
        dispatcher.add_client(listener.accept()[0], get_local_connection_type(poller))

    with open_short_path(settings.directory) as directory:
        listener = create_unix_listener(directory / SOCKET_NAME)
    if settings.is_lazy and parent_stream in wait([listener, parent_stream]):
        return
    workers.start_workers()
    poller.add_descriptor(listener.fileno(), accept_client)
    network = settings.create_network(dispatcher, poller) if settings.create_network else None
    timeout_s = network.poll_interval_s if network else None
    parent = Connection(parent_stream, poller, _ignore_frame)
    while not parent.is_closed:
        poller.dispatch_events(RESIZE_INTERVAL_S if settings.count_allowed_workers else timeout_s)
        if network:
            network.exchange_rounds()
        workers.assign_rounds()
    if network:
        network.close()
    workers.kill_workers()


def _reap_children(options: int) -> None:
    """The children include each dead worker's own, which this process has adopted."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, options)[0]:
            pass


def _ignore_frame(header: memoryview, payload: memoryview) -> None:
    """The connection between the pool and its dispatcher signals only by its end."""
