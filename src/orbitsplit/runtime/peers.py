"""A host's connections to the other hosts: one per direction, opened on first use."""

import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

from orbitsplit.protocol.steps import Buffer
from orbitsplit.runtime.control import PeerFrame
from orbitsplit.runtime.transport import Connection, FrameHandler, Poller

LISTEN_BACKLOG = 4096


class Peers(Protocol):
    def send_frame(self, host: int, frame: PeerFrame, buffers: Sequence[Buffer]) -> None:
        """Send `frame`. A frame to a dead host is dropped; the coordinator voids it."""

    def disconnect_host(self, host: int) -> None: ...

    def has_backlog(self) -> bool: ...


class UnixPeers:
    """Unix sockets in a directory that only this user can enter."""

    def __init__(
        self,
        directory: Path,
        index: int,
        poller: Poller,
        handle_frame: FrameHandler,
        connection_limit: int,
    ) -> None:
        self._directory = directory
        self._poller = poller
        self._handle_frame = handle_frame
        self._connection_limit = connection_limit
        self._outgoing: dict[int, Connection] = {}  # least recently used first
        (directory / str(index)).unlink(missing_ok=True)
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(str(directory / str(index)))
        self._listener.listen(LISTEN_BACKLOG)
        poller.add_descriptor(self._listener.fileno(), self._accept_connection)

    def send_frame(self, host: int, frame: PeerFrame, buffers: Sequence[Buffer]) -> None:
        connection = self._outgoing.pop(host, None)
        if connection is None or connection.is_closed:
            connection = self._connect_host(host)
        if connection:
            self._outgoing[host] = connection
            connection.send_frame(frame, buffers)

    def disconnect_host(self, host: int) -> None:
        if connection := self._outgoing.pop(host, None):
            connection.close()

    def has_backlog(self) -> bool:
        return any(connection.backlog for connection in self._outgoing.values())

    def _connect_host(self, host: int) -> Connection | None:
        if len(self._outgoing) >= self._connection_limit:
            idle = (index for index, connection in self._outgoing.items() if not connection.backlog)
            self.disconnect_host(next(idle, -1))
        stream = socket.socket(socket.AF_UNIX)
        try:
            stream.connect(str(self._directory / str(host)))
        except (ConnectionError, FileNotFoundError):
            stream.close()
            return None
        return Connection(stream, self._poller, self._handle_frame)

    def _accept_connection(self, mask: int) -> None:
        Connection(self._listener.accept()[0], self._poller, self._handle_frame)
