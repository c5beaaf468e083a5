"""Delivers one host's frames to another exactly once and in order, over successive TCP connections.

A reset discards the bytes in transit. So the sender keeps each frame until it is acknowledged, and
retransmits it on a new connection. The receiver skips the frames that it has already handled.
"""

import os
import socket
import time
from collections import deque
from functools import partial

import msgspec

from orbitsplit.backends.frames import PeerFrame
from orbitsplit.backends.peers import PeerHandler
from orbitsplit.backends.remote import wire
from orbitsplit.backends.remote.frame_packing import FramePacker
from orbitsplit.backends.remote.frames import AcknowledgementRequest, ChannelPosition, Endpoint
from orbitsplit.backends.remote.handshake import Handshake, PolledHandshake
from orbitsplit.backends.remote.tls import TlsSettings, wrap_stream
from orbitsplit.backends.transport import (
    Buffer,
    Connection,
    InvalidFrameError,
    Poller,
    encode_header_frame,
)

CHANNEL_ID_BYTES = 16
# An acknowledgement wakes the sender, so it requests one only after this many bytes.
ACKNOWLEDGEMENT_INTERVAL_BYTES = 1 << 15
_ACKNOWLEDGEMENT_REQUEST = encode_header_frame(AcknowledgementRequest())
_decode_frame = msgspec.msgpack.Decoder(PeerFrame | ChannelPosition | AcknowledgementRequest).decode


class OutgoingChannel:
    """A firewall can refuse or reset a connection to a live host, so it retries until it is closed."""

    def __init__(
        self,
        endpoint: Endpoint,
        tls: TlsSettings | None,
        poller: Poller,
        acknowledgement_interval_bytes: int,
    ) -> None:
        self.endpoint = endpoint
        self.is_closed = False
        # Each unacknowledged frame, with the packer's version after it.
        self.backlog: deque[tuple[Buffer, bytes]] = deque()
        self._tls = tls
        self._poller = poller
        self._acknowledgement_interval_bytes = acknowledgement_interval_bytes
        self._packer = FramePacker()
        self._position = ChannelPosition(os.urandom(CHANNEL_ID_BYTES), 0, self._packer.version)
        self._unrequested_byte_count = 0
        self._connection: PolledHandshake | Connection
        self._open_connection()

    def send_frame(self, header: object) -> None:
        self._packer.pack_frame(header)
        frame = encode_header_frame(header)
        self.backlog.append((frame, self._packer.version))
        self._send_vectors([frame])
        self._unrequested_byte_count += len(frame)
        if self._unrequested_byte_count >= self._acknowledgement_interval_bytes:
            self.request_acknowledgement()

    def request_acknowledgement(self) -> None:
        if self._unrequested_byte_count and not self.is_closed:
            self._unrequested_byte_count = 0
            self._send_vectors([_ACKNOWLEDGEMENT_REQUEST])

    def close(self) -> None:
        if not self.is_closed:
            self._connection.close()
        self.is_closed = True
        self.backlog.clear()

    def _send_vectors(self, vectors: list[Buffer]) -> None:
        if isinstance(self._connection, Connection):  # Otherwise `_end_handshake` sends them.
            self._connection.send_vectors(vectors)

    def _open_connection(self) -> None:
        address, port = self.endpoint.address, self.endpoint.port
        stream = wire.configure_stream(socket.socket(wire.get_family(address)))
        stream = wrap_stream(stream, self._tls, is_server=False)
        stream.setblocking(False)
        stream.connect_ex((address, port))  # A failure ends the handshake.
        handshake = Handshake(stream, self.endpoint.ticket, (address, port), is_listener=False)
        self._connection = PolledHandshake(
            handshake, self._poller, partial(self._end_handshake, stream)
        )

    def _end_handshake(self, stream: socket.socket, is_admitted: bool) -> None:
        if not is_admitted:
            self._handle_close()
            return
        self._connection = Connection(
            stream, self._poller, self._handle_acknowledgement, self._handle_close
        )
        self._send_vectors([encode_header_frame(self._position)])
        for frame, _ in self.backlog:  # Another reset then repeats only the remaining frames.
            self._send_vectors([frame, _ACKNOWLEDGEMENT_REQUEST])
        self._unrequested_byte_count = 0

    def _handle_acknowledgement(self, header: memoryview, payload: memoryview) -> None:
        try:
            frame_count = msgspec.msgpack.decode(header, type=int)
            while self._position.frame_index < frame_count:
                self._position.version = self.backlog.popleft()[1]
                self._position.frame_index += 1
        except (msgspec.DecodeError, IndexError) as error:
            raise InvalidFrameError(f"malformed acknowledgement: {error}") from error

    def _handle_close(self) -> None:
        if not self.backlog:
            self.is_closed = True
            return
        time.sleep(wire.RETRY_INTERVAL_S)
        self._open_connection()


class IncomingConnection(Connection):
    def __init__(
        self,
        stream: socket.socket,
        poller: Poller,
        handle_frame: PeerHandler,
        frame_counts: dict[bytes, int],
    ) -> None:
        """All of a host's connections share `frame_counts`: the handled frames, by channel id."""
        super().__init__(stream, poller, self._receive_frame)
        self._handle_peer_frame = handle_frame
        self._frame_counts = frame_counts
        self._channel_id = b""
        self._frame_index = 0
        self._packer = FramePacker()

    def _receive_frame(self, header: memoryview, payload: memoryview) -> None:
        try:
            frame = _decode_frame(header)
            self._packer.unpack_frame(frame)
        except (msgspec.DecodeError, ValueError, IndexError) as error:
            raise InvalidFrameError(f"malformed frame: {error}") from error
        if isinstance(frame, ChannelPosition):
            self._channel_id, self._frame_index = frame.channel_id, frame.frame_index
            self._packer = FramePacker(frame.version)
        elif isinstance(frame, AcknowledgementRequest):
            self.send_frame(self._frame_index)
        else:
            self._frame_index += 1
            if self._frame_index > self._frame_counts.get(self._channel_id, 0):
                self._frame_counts[self._channel_id] = self._frame_index
                self._handle_peer_frame(frame, payload)
