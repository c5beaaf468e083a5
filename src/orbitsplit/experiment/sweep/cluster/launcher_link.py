"""An idle TCP connection from the launcher to each session, which tells its exit from a partition.

Dask cancels the launcher's tasks in both cases. Only an exit closes this connection.
journal/retained-results.md has the alternatives.
"""

import contextlib
import os
import socket
import threading
from typing import Any

from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.tls import TlsSettings

LINK_TOPIC = "orbitsplit-link"
CONNECT_TIMEOUT_S = 30.0


class LauncherLink:
    """The worker's end. It listens until the launcher has connected."""

    def __init__(self, address: str, credentials: wire.Credentials) -> None:
        self.is_open = False  # It stays true after a timeout.
        self._stream: socket.socket | None = None
        self._is_closed = False
        listener = wire.create_listener(address)
        listener.settimeout(CONNECT_TIMEOUT_S)
        self._listener = listener
        self.address = listener.getsockname()[:2]
        threading.Thread(target=self._watch_launcher, args=(credentials,), daemon=True).start()

    def close(self) -> None:
        self._is_closed = True
        for stream in filter(None, (self._listener, self._stream)):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)  # It wakes the thread, which closes the socket.

    def _watch_launcher(self, credentials: wire.Credentials) -> None:
        try:
            with self._listener:
                self._stream = stream = wire.accept_root(self._listener, credentials).stream
            with stream:
                self.is_open = True
                if not self._is_closed:
                    stream.recv(1)
        except OSError as error:
            if error.errno in wire.UNREACHABLE_ERRORS:
                return
        self.is_open = False


class SessionLinks:
    """The launcher's ends. A session without one stops its jobs when its task is cancelled."""

    def __init__(self, session_id: str, tls: TlsSettings | None) -> None:
        self.credentials = wire.Credentials(os.urandom(wire.TOKEN_BYTES), tls)
        self._session_id = session_id
        self._streams: dict[str, socket.socket] = {}  # by worker

    def receive_address(self, event: tuple[float, Any]) -> None:
        session_id, worker, (address, port) = event[1]
        if session_id == self._session_id:
            arguments = (worker, address, port)
            threading.Thread(target=self._connect_link, args=arguments, daemon=True).start()

    def close_link(self, worker: str) -> None:
        if stream := self._streams.pop(worker, None):
            stream.close()

    def close(self) -> None:
        self._session_id = ""
        for worker in list(self._streams):
            self.close_link(worker)

    def _connect_link(self, worker: str, address: str, port: int) -> None:
        with contextlib.suppress(OSError):
            link = wire.connect_listener(address, port, self.credentials, CONNECT_TIMEOUT_S)
            self.close_link(worker)
            self._streams[worker] = link.stream
            if not self._session_id:
                self.close_link(worker)
