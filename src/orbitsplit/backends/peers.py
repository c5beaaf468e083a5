"""A host's connections to the other hosts: one per direction, opened on first use."""

import socket
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Sized
from pathlib import Path
from typing import Generic, Protocol, TypeVar

from orbitsplit.backends.blob_connection import get_local_connection_type
from orbitsplit.backends.bulk_frames import create_bulk_handler, send_bulk_frame
from orbitsplit.backends.frames import PeerFrame
from orbitsplit.backends.transport import Connection, Poller
from orbitsplit.errors import JobError

LISTEN_BACKLOG = 4096
CONNECT_INTERVAL_S = 0.01
PeerHandler = Callable[[PeerFrame, memoryview], None]


class PeerConnection(Protocol):
    is_closed: bool

    @property
    def backlog(self) -> Sized:
        """What would be lost if the connection were closed now."""

    def close(self) -> None: ...


Outgoing = TypeVar("Outgoing", bound=PeerConnection)


class Peers(ABC, Generic[Outgoing]):
    def __init__(
        self,
        listener: socket.socket,
        poller: Poller,
        handle_frame: PeerHandler,
        connection_limit: int,
        input_poller: Poller | None = None,
    ) -> None:
        """`input_poller` serves the incoming connections, if `poller` does not."""
        self._poller = poller
        self._input_poller = input_poller or poller
        self._handle_frame = handle_frame
        self._connection_limit = connection_limit
        self._outgoing: dict[int, Outgoing] = {}  # least recently used first
        self._input_poller.add_descriptor(
            listener.fileno(), lambda _: self._accept_stream(listener.accept()[0])
        )

    def send_frame(self, host: int, frame: PeerFrame) -> None:
        """Send `frame`. A frame to a dead host is dropped; the coordinator voids it."""
        connection = self._outgoing.pop(host, None)
        if connection is None or connection.is_closed:
            if len(self._outgoing) >= self._connection_limit:
                idle = (index for index, other in self._outgoing.items() if not other.backlog)
                self.disconnect_host(next(idle, -1))
            connection = self._connect_host(host)
        if connection:
            self._outgoing[host] = connection
            self._write_frame(connection, frame)

    def handle_change(self, host: int, is_alive: bool) -> None:
        """`host` has died or, with `is_alive`, has been replaced."""
        self.disconnect_host(host)

    def disconnect_host(self, host: int) -> None:
        if connection := self._outgoing.pop(host, None):
            connection.close()

    def has_backlog(self) -> bool:
        return any(connection.backlog for connection in self._outgoing.values())

    @abstractmethod
    def _connect_host(self, host: int) -> Outgoing | None: ...

    @abstractmethod
    def _write_frame(self, connection: Outgoing, frame: PeerFrame) -> None: ...

    @abstractmethod
    def _accept_stream(self, stream: socket.socket) -> None: ...


def create_unix_listener(path: Path) -> socket.socket:
    path.unlink(missing_ok=True)
    listener = socket.socket(socket.AF_UNIX)
    try:
        listener.bind(str(path))
    except OSError as error:
        raise JobError(
            f"cannot create a Unix socket in {path.parent.resolve()}: {error.strerror}; "
            "set TMPDIR to a directory on a local file system"
        ) from error
    listener.listen(LISTEN_BACKLOG)
    return listener


def connect_when_listening(path: Path) -> socket.socket:
    """Wait until a process listens at `path`. If none ever will, this process is killed."""
    stream = socket.socket(socket.AF_UNIX)
    while stream.connect_ex(str(path)):
        time.sleep(CONNECT_INTERVAL_S)
    return stream


class UnixPeers(Peers[Connection]):
    """Unix sockets in a directory that only this user can enter."""

    def __init__(
        self,
        directory: Path,
        index: int,
        poller: Poller,
        connection_limit: int,
        handle_frame: PeerHandler,
        input_poller: Poller,
    ) -> None:
        self._directory = directory
        listener = create_unix_listener(directory / str(index))
        super().__init__(listener, poller, handle_frame, connection_limit, input_poller)

    def _connect_host(self, host: int) -> Connection | None:
        stream = socket.socket(socket.AF_UNIX)
        try:
            stream.connect(f"{self._directory}/{host}")
        except (ConnectionError, FileNotFoundError):
            stream.close()
            return None
        return self._open_connection(stream, self._poller)

    def _write_frame(self, connection: Connection, frame: PeerFrame) -> None:
        send_bulk_frame(connection, frame)

    def _accept_stream(self, stream: socket.socket) -> None:
        self._open_connection(stream, self._input_poller)

    def _open_connection(self, stream: socket.socket, poller: Poller) -> Connection:
        handle_frame = create_bulk_handler(self._handle_frame)
        return get_local_connection_type(poller)(stream, poller, handle_frame)
