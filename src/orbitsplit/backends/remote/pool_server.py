"""A machine's pool of workers, as a service for the root of a job on another machine."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from orbitsplit.backends.isolation import runs_user_code
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.pool_frames import (
    HEARTBEAT_INTERVAL_S,
    POLL_INTERVAL_S,
    PoolDescription,
    PoolFiles,
    PoolHeartbeat,
    describe_identity,
)
from orbitsplit.backends.remote.pool_list import PoolAccess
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
from orbitsplit.user_code.remote_changes import ChangeSender, create_change_sender

SCAN_TIME_FRACTION = 0.25  # of the dispatcher's, at most, for the scans of its workspace


def serve_pool(world: World, size: PoolSize, access: PoolAccess, address_path: Path) -> None:
    """Serve rounds until this process is killed. `address_path` gets the listener's address."""
    description = PoolDescription(size.worker_count, describe_identity(world))
    create_server = partial(_PoolServer, description, access, address_path, runs_user_code(world))
    with contextlib.closing(SocketDirectory()) as directory:
        poller = Poller()
        settings = PoolSettings(directory.path, size, world.get_learner, create_server)
        WorkerPool(settings._replace(can_pause=False), poller)
        while True:
            poller.dispatch_events(None)


class _RootConnection(Connection):
    """With a `sender`, each result waits for the next scan of the workspace."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.sender: ChangeSender | None = None
        self.scan_due_s = 0.0
        self.held_results: list[tuple[RoundResult, list[bytes]]] = []

    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None:
        if not (isinstance(header, RoundResult) and header.packing):
            buffers = [pack_words(memoryview(buffer)) for buffer in buffers]
        if self.sender and isinstance(header, RoundResult):
            self.held_results.append((header, list(map(bytes, buffers))))
        else:
            super().send_frame(header, buffers)

    def release_results(self) -> None:
        if not (self.sender and self.held_results) or time.monotonic() < self.scan_due_s:
            return
        start_s, is_last = time.monotonic(), False
        while not is_last:
            changes = self.sender.take_changes()
            if changes.input_rows or changes.parts:
                super().send_frame(PoolFiles(changes))
            is_last = changes.is_last
        self.scan_due_s = start_s + (time.monotonic() - start_s) / SCAN_TIME_FRACTION
        for result, buffers in self.held_results:
            super().send_frame(result, buffers)
        self.held_results.clear()


class _PoolServer:
    """Makes the latest root that holds the secret the dispatcher's client.

    An earlier one may be silent, and the dispatcher may be waiting for it to send a version.
    """

    def __init__(
        self,
        description: PoolDescription,
        access: PoolAccess,
        address_path: Path,
        sends_files: bool,
        dispatcher: Dispatcher,
        poller: Poller,
    ) -> None:
        self._description = description
        self._sends_files = sends_files
        self._dispatcher = dispatcher
        self._streams: queue.SimpleQueue[socket.socket] = queue.SimpleQueue()
        self._root: _RootConnection | None = None
        self._heartbeat_s = 0.0
        listener = wire.create_listener(access.listener_address)
        arguments = (listener, access.credentials)
        threading.Thread(target=self._accept_roots, args=arguments, daemon=True).start()
        write_atomically(address_path, msgspec.json.encode(listener.getsockname()[:2]))

    @property
    def poll_interval_s(self) -> float:
        if self._root and self._root.held_results:
            return min(max(self._root.scan_due_s - time.monotonic(), 0.001), POLL_INTERVAL_S)
        return POLL_INTERVAL_S

    def exchange_rounds(self) -> None:
        while not self._streams.empty():
            if self._root:
                self._root.close()
                self._dispatcher.remove_client(self._root)
            root = self._dispatcher.add_client(self._streams.get(), _RootConnection)
            assert isinstance(root, _RootConnection)
            self._root, root.sender = root, create_change_sender() if self._sends_files else None
            root.send_frame(self._description)
        if self._root:
            self._root.release_results()
        if (now_s := time.monotonic()) - self._heartbeat_s >= HEARTBEAT_INTERVAL_S:
            self._heartbeat_s = now_s
            if self._root and not self._root.backlog:
                self._root.send_frame(PoolHeartbeat(get_step_time_ns()))

    def close(self) -> None:
        """The sockets close with the process."""

    def _accept_roots(self, listener: socket.socket, credentials: wire.Credentials) -> None:
        for _, root in wire.iterate_roots(listener, credentials):
            self._streams.put(root.stream)
