"""Starts a machine's dispatcher, and replaces it if it dies."""

import os
import socket
from collections.abc import Callable
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path
from typing import NamedTuple, Protocol

from orbitsplit.backends.blob_connection import get_local_connection_type
from orbitsplit.backends.forking import fork_child
from orbitsplit.backends.peers import create_unix_listener
from orbitsplit.backends.socket_directory import open_short_path
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.backends.workers.dispatcher import Dispatcher
from orbitsplit.backends.workers.halves import LearnerSource
from orbitsplit.backends.workers.processes import ElasticWorkers, FixedWorkers, Workers
from orbitsplit.backends.workers.sizing import PoolSize
from orbitsplit.backends.workers.worker import run_worker
from orbitsplit.errors import JobError

SOCKET_NAME = "rounds"
MAX_RESTART_COUNT = 100


class PoolNetwork(Protocol):
    """A dispatcher's connections to other machines, which it serves in its own process."""

    @property
    def poll_interval_s(self) -> float: ...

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
    can_pause: bool = True  # to replace its workers. Other machines would repeat its rounds.
    # With it, the number of workers follows the demand, up to its result.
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
        os.waitpid(self.dispatcher_pid, 0)

    def _start_dispatcher(self) -> None:
        self.dispatcher_pid, stream = fork_child(partial(_run_dispatcher, self._settings))
        self._connection = Connection(stream, self._poller, _ignore_frame, self._replace_dispatcher)

    def _replace_dispatcher(self) -> None:
        self._restart_count += 1
        if self._restart_count > MAX_RESTART_COUNT:
            raise JobError(f"the dispatcher of training died {MAX_RESTART_COUNT} times")
        os.waitpid(self.dispatcher_pid, 0)
        self._start_dispatcher()


def _run_dispatcher(settings: PoolSettings, parent_stream: socket.socket) -> None:
    poller = Poller(settings.shares_blobs)
    dispatcher = Dispatcher(poller)

    def accept_client(mask: int) -> None:
        dispatcher.add_client(listener.accept()[0], get_local_connection_type(poller))

    with open_short_path(settings.directory) as directory:
        listener = create_unix_listener(directory / SOCKET_NAME)
    if settings.is_lazy and parent_stream in wait([listener, parent_stream]):
        return
    workers = _start_workers(settings, dispatcher)
    poller.add_descriptor(listener.fileno(), accept_client)
    network = settings.create_network(dispatcher, poller) if settings.create_network else None
    timeout_s: float | None = None
    parent = Connection(parent_stream, poller, _ignore_frame)
    while not parent.is_closed:
        if network:
            timeout_s = min(timeout_s or network.poll_interval_s, network.poll_interval_s)
        poller.dispatch_events(timeout_s)
        if network:
            network.exchange_rounds()
        timeout_s = workers.assign_rounds()
    if network:
        network.close()
    workers.kill_workers()


def _start_workers(settings: PoolSettings, dispatcher: Dispatcher) -> Workers:
    worker_count, is_split = settings.size
    serve_rounds = partial(run_worker, settings.get_learner, is_split, settings.shares_blobs)
    if settings.count_allowed_workers:
        return ElasticWorkers(
            dispatcher, serve_rounds, worker_count, settings.count_allowed_workers
        )
    return FixedWorkers(dispatcher, serve_rounds, worker_count, settings.can_pause)


def _ignore_frame(header: memoryview, payload: memoryview) -> None:
    """The connection between the pool and its dispatcher signals only by its end."""
