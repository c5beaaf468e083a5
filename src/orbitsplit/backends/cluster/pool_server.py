"""A machine's pool of workers, as a service for the root of a job on another machine."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.pool_frames import (
    HEARTBEAT_INTERVAL_S,
    POLL_INTERVAL_S,
    PoolDescription,
    PoolHeartbeat,
    describe_identity,
)
from orbitsplit.backends.cluster.pool_list import PoolAccess
from orbitsplit.backends.socket_directory import SocketDirectory
from orbitsplit.backends.step_progress import get_step_time_ns
from orbitsplit.backends.transport import Buffer, Connection, Poller
from orbitsplit.backends.workers.dispatcher import Dispatcher
from orbitsplit.backends.workers.frames import RoundResult
from orbitsplit.backends.workers.pool import PoolSettings, WorkerPool
from orbitsplit.backends.workers.sizing import PoolSize
from orbitsplit.records.files import write_atomically
from orbitsplit.records.packing import pack_words
from orbitsplit.simulation.world import World


def serve_pool(world: World, size: PoolSize, access: PoolAccess, address_path: Path) -> None:
    """Serve rounds until this process is killed. `address_path` gets the listener's address."""
    description = PoolDescription(size.worker_count, describe_identity(world))
    create_server = partial(_PoolServer, description, access, address_path)
    with contextlib.closing(SocketDirectory()) as directory:
        poller = Poller()
        settings = PoolSettings(directory.path, size, world.get_learner, create_server)
        WorkerPool(settings._replace(can_pause=False), poller)
        while True:
            poller.dispatch_events(None)


class _PackingConnection(Connection):
    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None:
        if not (isinstance(header, RoundResult) and header.packing):
            buffers = [pack_words(memoryview(buffer)) for buffer in buffers]
        super().send_frame(header, buffers)


class _PoolServer:
    """Makes the latest root that holds the secret the dispatcher's client.

    An earlier one may be silent, and the dispatcher may be waiting for it to send a version.
    """

    poll_interval_s = POLL_INTERVAL_S

    def __init__(
        self,
        description: PoolDescription,
        access: PoolAccess,
        address_path: Path,
        dispatcher: Dispatcher,
        poller: Poller,
    ) -> None:
        self._description = description
        self._dispatcher = dispatcher
        self._streams: queue.SimpleQueue[socket.socket] = queue.SimpleQueue()
        self._root: Connection | None = None
        self._heartbeat_s = 0.0
        listener = wire.create_listener(access.listener_address)
        arguments = (listener, access.credentials)
        threading.Thread(target=self._accept_roots, args=arguments, daemon=True).start()
        write_atomically(address_path, msgspec.json.encode(listener.getsockname()[:2]))

    def exchange_rounds(self) -> None:
        while not self._streams.empty():
            if self._root:
                self._root.close()
                self._dispatcher.remove_client(self._root)
            self._root = self._dispatcher.add_client(self._streams.get(), _PackingConnection)
            self._root.send_frame(self._description)
        if (now_s := time.monotonic()) - self._heartbeat_s >= HEARTBEAT_INTERVAL_S:
            self._heartbeat_s = now_s
            if self._root and not self._root.backlog:
                self._root.send_frame(PoolHeartbeat(get_step_time_ns()))

    def close(self) -> None:
        """The sockets close with the process."""

    def _accept_roots(self, listener: socket.socket, credentials: wire.Credentials) -> None:
        for _, root in wire.iterate_roots(listener, credentials):
            self._streams.put(root.stream)
