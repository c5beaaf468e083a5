"""A remote host's direct TCP connections to the other hosts."""

import socket
from functools import partial

from orbitsplit.backends.frames import PeerFrame
from orbitsplit.backends.peers import PeerHandler, Peers
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frames import Endpoint
from orbitsplit.backends.remote.handshake import PolledHandshake
from orbitsplit.backends.remote.peer_channel import (
    ACKNOWLEDGEMENT_INTERVAL_BYTES,
    IncomingConnection,
    OutgoingChannel,
)
from orbitsplit.backends.remote.root_link import RootLink
from orbitsplit.backends.remote.tls import TlsSettings
from orbitsplit.backends.transport import Poller

MAX_UNADMITTED_COUNT = 1024


class TcpPeers(Peers[OutgoingChannel]):
    def __init__(
        self,
        listener: socket.socket,
        endpoint: Endpoint,
        tls: TlsSettings | None,
        root: RootLink,
        poller: Poller,
        handle_frame: PeerHandler,
        connection_limit: int,
    ) -> None:
        super().__init__(listener, poller, handle_frame, connection_limit)
        self._endpoint = endpoint
        self._tls = tls
        self._root = root
        self._unadmitted: dict[socket.socket, PolledHandshake] = {}  # the oldest first
        self._frame_counts: dict[bytes, int] = {}
        self._dead_hosts: set[int] = set()
        self._is_draining = False

    def send_frame(self, host: int, frame: PeerFrame) -> None:
        self._root.flush_rows()
        if self._root.is_acknowledged():
            super().send_frame(host, frame)
        else:
            self._root.defer_call(partial(super().send_frame, host, frame))

    def handle_change(self, host: int, is_alive: bool) -> None:
        super().handle_change(host, is_alive)
        if is_alive:
            self._dead_hosts.discard(host)
        else:
            self._dead_hosts.add(host)

    def has_backlog(self) -> bool:
        """Also wait for a round trip to the root, which delivers every row and every endpoint."""
        if not self._is_draining:
            self._root.flush_rows(needs_acknowledgement=True)
        for host, channel in list(self._outgoing.items()):
            # The announcement of a replacement can arrive before its endpoint.
            if channel.endpoint != self._root.endpoints[host]:
                self.disconnect_host(host)
            channel.request_acknowledgement()
        self._is_draining = not self._root.is_acknowledged() or super().has_backlog()
        return self._is_draining

    def _connect_host(self, host: int) -> OutgoingChannel | None:
        endpoints = self._root.endpoints
        if host in self._dead_hosts or host not in endpoints:
            return None
        # At `connection_limit`, only a channel without unacknowledged frames can be closed.
        may_reach_limit = len(endpoints) > self._connection_limit
        interval_bytes = 0 if may_reach_limit else ACKNOWLEDGEMENT_INTERVAL_BYTES
        return OutgoingChannel(endpoints[host], self._tls, self._poller, interval_bytes)

    def _write_frame(self, connection: OutgoingChannel, frame: PeerFrame) -> None:
        connection.send_frame(frame)

    def _accept_stream(self, stream: socket.socket) -> None:
        if len(self._unadmitted) >= MAX_UNADMITTED_COUNT:
            self._unadmitted.pop(next(iter(self._unadmitted))).close()
        endpoint = self._endpoint
        credentials = wire.Credentials(endpoint.ticket, self._tls)
        try:
            handshake = wire.accept_handshake(
                stream, credentials, (endpoint.address, endpoint.port)
            )
        except OSError:  # the peer has already disconnected
            return
        self._unadmitted[handshake.stream] = PolledHandshake(
            handshake, self._poller, partial(self._end_handshake, handshake.stream)
        )

    def _end_handshake(self, stream: socket.socket, is_admitted: bool) -> None:
        del self._unadmitted[stream]
        if is_admitted:
            connection = IncomingConnection(
                stream, self._poller, self._handle_frame, self._frame_counts
            )
            connection.read_input()  # TLS may have buffered some
