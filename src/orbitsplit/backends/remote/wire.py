"""Blocking connections from the root to the agents and the hosts, and who may open them."""

import contextlib
import errno
import itertools
import os
import select
import socket
import time
from collections.abc import Generator
from pathlib import Path

import msgspec

from orbitsplit.backends.remote.handshake import TOKEN_BYTES as TOKEN_BYTES
from orbitsplit.backends.remote.handshake import Handshake
from orbitsplit.backends.remote.tls import TlsSettings, wrap_stream
from orbitsplit.backends.transport import RequestStream

LISTEN_BACKLOG = 4096
MAX_HANDSHAKE_COUNT = 128  # Beyond this number, the oldest incomplete one is dropped.
RETRY_INTERVAL_S = 0.01
# A partition causes these within seconds, when a route or a neighbour's address is unknown.
UNREACHABLE_ERRORS = frozenset(
    (errno.EHOSTUNREACH, errno.ENETUNREACH, errno.EHOSTDOWN, errno.ENETDOWN, errno.ETIMEDOUT)
)


class Credentials(msgspec.Struct, frozen=True):
    secret: bytes
    tls: TlsSettings | None = None

    def list_files(self) -> list[Path]:
        values = (self.tls.authority, self.tls.certificate, self.tls.key) if self.tls else ()
        return [Path(value) for value in values if value and os.path.exists(value)]


def configure_stream(stream: socket.socket) -> socket.socket:
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 120)
    return stream


def get_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def create_listener(address: str) -> socket.socket:
    return socket.create_server((address, 0), family=get_family(address), backlog=LISTEN_BACKLOG)


def accept_handshake(
    stream: socket.socket, credentials: Credentials, listener_address: tuple[str, int]
) -> Handshake:
    """Return the listener's side, which never blocks. Raise OSError if the peer has disconnected."""
    stream.setblocking(False)
    stream = wrap_stream(configure_stream(stream), credentials.tls, is_server=True)
    return Handshake(stream, credentials.secret, listener_address, is_listener=True)


def iterate_roots(
    listener: socket.socket, credentials: Credentials
) -> Generator[tuple[int, RequestStream], None, None]:
    """Yield each connection that proves the secret, with its index in the order of arrival.

    The handshakes are concurrent. Raise TimeoutError if `listener`'s timeout passes without an event.
    """
    handshakes: dict[int, tuple[int, Handshake]] = {}  # by descriptor, the oldest first
    poll, indices, timeout_s = select.poll(), itertools.count(), listener.gettimeout()
    poll.register(listener, select.POLLIN)

    def remove_handshake(descriptor: int) -> socket.socket:
        poll.unregister(descriptor)
        return handshakes.pop(descriptor)[1].stream

    try:
        while events := poll.poll(None if timeout_s is None else 1000 * timeout_s):
            # The listener is last, so that a new connection does not evict one that is ready.
            descriptor = min((event[0] for event in events), key=listener.fileno().__eq__)
            if descriptor == listener.fileno():
                if len(handshakes) >= MAX_HANDSHAKE_COUNT:
                    remove_handshake(next(iter(handshakes))).close()
                stream = listener.accept()[0]
                try:
                    handshake = accept_handshake(stream, credentials, listener.getsockname()[:2])
                except OSError:  # The peer has already disconnected.
                    stream.close()
                    continue
                handshakes[descriptor := handshake.stream.fileno()] = next(indices), handshake
                poll.register(descriptor, select.POLLIN)
            index, handshake = handshakes[descriptor]
            try:
                is_admitted = handshake.advance_exchange()
            except OSError:
                remove_handshake(descriptor).close()
                continue
            if is_admitted:
                remove_handshake(descriptor).setblocking(True)
                yield index, RequestStream(handshake.stream)
        raise TimeoutError(f"no root has connected within {timeout_s} s")
    finally:
        for _, handshake in handshakes.values():
            handshake.stream.close()


def accept_roots(
    listener: socket.socket, credentials: Credentials, count: int
) -> list[RequestStream]:
    """Return the first `count` connections of the root, in the order in which it opened them."""
    with contextlib.closing(iterate_roots(listener, credentials)) as roots:
        return [stream for _, stream in sorted(itertools.islice(roots, count))]


def accept_root(listener: socket.socket, credentials: Credentials) -> RequestStream:
    return accept_roots(listener, credentials, 1)[0]


def connect_listener(
    address: str, port: int, credentials: Credentials, timeout_s: float
) -> RequestStream:
    """Connect as the root, to a listener in `iterate_roots`. Raise OSError if it lacks the secret."""
    stream = configure_stream(_connect_when_reachable(address, port, timeout_s))
    stream = wrap_stream(stream, credentials.tls, is_server=False)
    try:
        handshake = Handshake(stream, credentials.secret, stream.getpeername()[:2], False)
        handshake.advance_exchange()
    except OSError:
        stream.close()
        raise
    return RequestStream(stream)


def _connect_when_reachable(address: str, port: int, timeout_s: float) -> socket.socket:
    deadline_s = time.monotonic() + timeout_s
    while True:
        try:
            return socket.create_connection((address, port), timeout_s)
        except OSError as error:
            if error.errno not in UNREACHABLE_ERRORS or time.monotonic() >= deadline_s:
                raise
        time.sleep(RETRY_INTERVAL_S)
