"""Blocking connections from the root to the agents and the hosts, and who may open them."""

import hmac
import os
import socket

import msgspec

from orbitsplit.backends.cluster.tls import TlsSettings, wrap_stream
from orbitsplit.backends.transport import RequestStream, receive_exactly

TOKEN_BYTES = 32
HANDSHAKE_TIMEOUT_S = 5.0


class Credentials(msgspec.Struct, frozen=True):
    secret: bytes
    tls: TlsSettings | None = None


def configure_stream(stream: socket.socket) -> socket.socket:
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 120)
    return stream


def get_family(address: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in address else socket.AF_INET


def create_listener(address: str) -> socket.socket:
    return socket.create_server((address, 0), family=get_family(address), backlog=4096)


def accept_root(listener: socket.socket, credentials: Credentials) -> RequestStream:
    """Return the first connection that answers a challenge with the secret."""
    while True:
        stream, challenge = listener.accept()[0], os.urandom(TOKEN_BYTES)
        try:
            stream.settimeout(HANDSHAKE_TIMEOUT_S)
            stream = wrap_stream(configure_stream(stream), credentials.tls, is_server=True)
            stream.sendall(challenge)
            expected = hmac.digest(credentials.secret, challenge, "sha256")
            if hmac.compare_digest(receive_exactly(stream, TOKEN_BYTES), expected):
                stream.settimeout(None)
                return RequestStream(stream)
        except OSError:
            pass
        stream.close()


def connect_listener(
    address: str, port: int, credentials: Credentials, timeout_s: float
) -> RequestStream:
    """Connect as the root, to a listener in `accept_root`."""
    stream = configure_stream(socket.create_connection((address, port), timeout_s))
    stream = wrap_stream(stream, credentials.tls, is_server=False)
    try:
        challenge = bytes(receive_exactly(stream, TOKEN_BYTES))
        stream.sendall(hmac.digest(credentials.secret, challenge, "sha256"))
    except OSError:
        stream.close()
        raise
    return RequestStream(stream)
