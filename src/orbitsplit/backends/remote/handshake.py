"""The mutual proof of a secret, which precedes all data on each of orbitsplit's TCP connections.

    client:   its nonce
    listener: its nonce, and HMAC(secret, "listener", the listener's address and port, both nonces)
    client:   HMAC(secret, "client", the same values)

The nonces prevent a replay and the role a reflection. The address prevents a relay: a process that
has taken one listener's port cannot pass the exchange on to another listener with that secret.
"""

import hmac
import os
import select
import socket
from collections.abc import Callable, Generator

from orbitsplit.backends.transport import Poller

TOKEN_BYTES = 32  # of a secret, a nonce and a proof


class Handshake:
    """One end of the exchange. It blocks only if `stream` does, and reads no byte beyond its own."""

    def __init__(
        self,
        stream: socket.socket,
        secret: bytes,
        listener_address: tuple[str, int],
        is_listener: bool,
    ) -> None:
        self.stream = stream
        self._secret = secret
        self._listener_address = listener_address
        self._steps = self._answer_client() if is_listener else self._challenge_listener()

    def advance_exchange(self) -> bool:
        """Return whether the exchange is complete. Raise OSError if the peer has no valid proof."""
        return next(self._steps, True)

    def _challenge_listener(self) -> Generator[bool, None, None]:
        yield from self._send_bytes(nonces := os.urandom(TOKEN_BYTES))
        nonces += yield from self._receive_token()
        yield from self._check_proof("listener", nonces)
        yield from self._send_bytes(self._compute_proof("client", nonces))

    def _answer_client(self) -> Generator[bool, None, None]:
        nonces = (yield from self._receive_token()) + (nonce := os.urandom(TOKEN_BYTES))
        yield from self._send_bytes(nonce + self._compute_proof("listener", nonces))
        yield from self._check_proof("client", nonces)

    def _compute_proof(self, role: str, nonces: bytes) -> bytes:
        address, port = self._listener_address
        return hmac.digest(self._secret, f"{role} {address} {port} ".encode() + nonces, "sha256")

    def _check_proof(self, role: str, nonces: bytes) -> Generator[bool, None, None]:
        proof = yield from self._receive_token()
        if not hmac.compare_digest(proof, self._compute_proof(role, nonces)):
            raise ConnectionError(f"the {role} has not proved the secret")

    def _send_bytes(self, data: bytes) -> Generator[bool, None, None]:
        while data:
            try:
                data = data[self.stream.send(data) :]
            except BlockingIOError:
                yield False

    def _receive_token(self) -> Generator[bool, None, bytes]:
        token = b""
        while len(token) < TOKEN_BYTES:
            try:
                data = self.stream.recv(TOKEN_BYTES - len(token))
            except BlockingIOError:
                yield False
                continue
            if not data:
                raise ConnectionError("the peer has closed the connection")
            token += data
        return token


class PolledHandshake:
    """Advances `handshake` in the events of `poller`. Its stream must not block."""

    def __init__(
        self, handshake: Handshake, poller: Poller, handle_end: Callable[[bool], None]
    ) -> None:
        """`handle_end` gets whether the peer is admitted. If it is not, the stream is closed."""
        self._handshake, self._poller, self._handle_end = handshake, poller, handle_end
        flags = select.EPOLLOUT | select.EPOLLET
        poller.add_descriptor(handshake.stream.fileno(), self._handle_events, flags)

    def close(self) -> None:
        """Abandon an exchange that has not ended."""
        self._poller.remove_descriptor(self._handshake.stream.fileno())
        self._handshake.stream.close()

    def _handle_events(self, mask: int) -> None:
        try:
            is_admitted = self._handshake.advance_exchange()
        except OSError:
            self.close()
            self._handle_end(False)
            return
        if is_admitted:
            self._poller.remove_descriptor(self._handshake.stream.fileno())
            self._handle_end(True)
