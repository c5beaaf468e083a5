"""A remote host's direct TCP connections to the other hosts."""

import errno
import hmac
import select
import socket
import time
from collections.abc import Iterable, Sequence
from functools import partial

import msgspec

from orbitsplit.backends.cluster import wire
from orbitsplit.backends.cluster.frame_packing import FramePacker
from orbitsplit.backends.cluster.frames import Endpoint
from orbitsplit.backends.cluster.root_link import RootLink
from orbitsplit.backends.cluster.tls import TlsSettings, wrap_stream
from orbitsplit.backends.frames import PeerFrame
from orbitsplit.backends.peers import PeerHandler, Peers, decode_peer_frame
from orbitsplit.backends.transport import Buffer, Connection, InvalidFrameError, Poller

MAX_UNADMITTED_COUNT = 1024
# A firewall can refuse a connection to a live host, so only the root declares a host dead.
_RETRIED_ERRORS = wire.UNREACHABLE_ERRORS | {errno.ECONNREFUSED, errno.EACCES, errno.EPERM}


class OutgoingConnection(Connection):
    """While its peer is unreachable, it keeps its frames and connects again, until it is closed."""

    def __init__(self, endpoint: Endpoint, tls: TlsSettings | None, poller: Poller) -> None:
        self._endpoint = endpoint
        self._tls = tls
        self._packer = FramePacker()
        self._start_attempt(poller, [endpoint.ticket])

    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None:
        self._packer.pack_frame(header)
        super().send_frame(header, buffers)

    def _start_attempt(self, poller: Poller, backlog: Iterable[Buffer]) -> None:
        address, port = self._endpoint.address, self._endpoint.port
        stream = wire.configure_stream(socket.socket(wire.get_family(address)))
        stream = wrap_stream(stream, self._tls, is_server=False)
        stream.setblocking(False)
        self._connect_error: int | None = stream.connect_ex((address, port))  # None once connected
        super().__init__(stream, poller, _reject_frame)
        self.backlog.extend(backlog)  # Nothing is written before the attempt has ended.
        poller.epoll.modify(stream, select.EPOLLIN | select.EPOLLOUT)

    def _handle_events(self, mask: int) -> None:
        error_number, self._connect_error = self._connect_error, None
        if error_number == errno.EINPROGRESS:
            error_number = self._stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if error_number in _RETRIED_ERRORS:
            backlog = list(self.backlog)
            self.close()
            time.sleep(wire.RETRY_INTERVAL_S)
            self._start_attempt(self._poller, backlog)
        else:
            super()._handle_events(mask)


def _reject_frame(header: memoryview, payload: memoryview) -> None:
    raise InvalidFrameError("a frame arrived on an outgoing connection")


class TcpPeers(Peers):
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
        self._unadmitted: dict[socket.socket, bytes] = {}
        self._is_draining = False

    def send_frame(self, host: int, frame: PeerFrame) -> None:
        self._root.flush_rows()
        if self._root.is_acknowledged():
            super().send_frame(host, frame)
        else:
            self._root.defer_call(partial(super().send_frame, host, frame))

    def handle_change(self, host: int, is_alive: bool) -> None:
        super().handle_change(host, is_alive)
        if not is_alive:  # a connection to a lost machine would keep its backlog for minutes
            self._root.endpoints.pop(host, None)

    def has_backlog(self) -> bool:
        """Also wait for a round trip to the root, which delivers every row and every endpoint."""
        if not self._is_draining:
            self._root.flush_rows(needs_acknowledgement=True)
        self._is_draining = not self._root.is_acknowledged() or super().has_backlog()
        return self._is_draining

    def _connect_host(self, host: int) -> Connection | None:
        endpoint = self._root.endpoints.get(host)
        return OutgoingConnection(endpoint, self._tls, self._poller) if endpoint else None

    def _accept_stream(self, stream: socket.socket) -> None:
        if len(self._unadmitted) >= MAX_UNADMITTED_COUNT:
            self._forget_stream(next(iter(self._unadmitted))).close()
        stream.setblocking(False)
        try:
            stream = wrap_stream(stream, self._tls, is_server=True)
        except OSError:  # the peer has already disconnected
            return
        self._unadmitted[stream] = b""
        self._poller.add_descriptor(stream.fileno(), partial(self._read_ticket, stream))

    def _read_ticket(self, stream: socket.socket, mask: int) -> None:
        try:
            data = stream.recv(wire.TOKEN_BYTES - len(self._unadmitted[stream]))
        except BlockingIOError:
            return
        except OSError:
            data = b""
        ticket = self._unadmitted[stream] = self._unadmitted[stream] + data
        if data and len(ticket) < wire.TOKEN_BYTES:
            return
        self._forget_stream(stream)
        if not hmac.compare_digest(ticket, self._endpoint.ticket):
            stream.close()
            return

        packer = FramePacker()

        def handle_frame(header: memoryview, payload: memoryview) -> None:
            try:
                frame = decode_peer_frame(header)
                packer.unpack_frame(frame)
            except (msgspec.DecodeError, ValueError, IndexError) as error:
                raise InvalidFrameError(f"malformed frame: {error}") from error
            self._handle_frame(frame, payload)

        Connection(stream, self._poller, handle_frame).read_input()  # TLS may have buffered some

    def _forget_stream(self, stream: socket.socket) -> socket.socket:
        del self._unadmitted[stream]
        self._poller.remove_descriptor(stream.fileno())
        return stream
