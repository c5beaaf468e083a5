"""Framed stream connections. A frame is a MessagePack header and raw buffers."""

import itertools
import select
import socket
import struct
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

ALIGNMENT = 16
READ_BYTES = 16384
SEND_BUFFER_BYTES = 4 << 20  # a step's activations in one write, where the kernel allows it
MAX_VECTOR_COUNT = 512
MAX_FRAME_BYTES = 1 << 32
_PREFIX = struct.Struct("<QQ")  # the lengths of the header and of the payload
_PADDING = bytes(ALIGNMENT)
_encode = msgspec.msgpack.Encoder().encode

Buffer = bytes | bytearray | memoryview
FrameHandler = Callable[[memoryview, memoryview], None]


def align_length(length: int) -> int:
    return -(-length // ALIGNMENT) * ALIGNMENT


def _encode_frame(header: object, buffers: Sequence[Buffer]) -> list[Buffer]:
    encoded = _encode(header)
    vectors: list[Buffer] = [b"", encoded]
    payload_length = 0
    if buffers:
        vectors.append(_PADDING[: -len(encoded) % ALIGNMENT])
        for buffer in buffers:
            vectors.append(buffer)
            if len(buffer) % ALIGNMENT:
                vectors.append(_PADDING[: -len(buffer) % ALIGNMENT])
        payload_length = sum(map(len, vectors)) - len(encoded)
    vectors[0] = _PREFIX.pack(len(encoded), payload_length)
    return vectors


class RequestStream:
    """Blocking, one frame without a payload at a time. Every failure is an OSError."""

    def __init__(self, stream: socket.socket) -> None:
        self.stream = stream

    def send(self, message: object) -> None:
        self.stream.sendall(b"".join(_encode_frame(message, ())))

    def receive(self, message_type: Any) -> Any:
        length, _ = _PREFIX.unpack(receive_exactly(self.stream, _PREFIX.size))
        if length > MAX_FRAME_BYTES:
            raise ConnectionError(f"a frame of {length} bytes exceeds {MAX_FRAME_BYTES}")
        try:
            return msgspec.msgpack.decode(receive_exactly(self.stream, length), type=message_type)
        except msgspec.DecodeError as error:
            raise ConnectionError(f"malformed frame: {error}") from error

    def call(self, request: object, reply_type: Any) -> Any:
        self.send(request)
        return self.receive(reply_type)


def receive_exactly(stream: socket.socket, byte_count: int) -> bytearray:
    data = bytearray(byte_count)
    view = memoryview(data)
    while view:
        count = stream.recv_into(view)
        if not count:
            raise ConnectionError("the connection was closed")
        view = view[count:]
    return data


class Poller:
    """Calls each registered descriptor's handler when it is ready."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}

    def add_descriptor(self, descriptor: int, handler: Callable[[int], None]) -> None:
        self._handlers[descriptor] = handler
        self.epoll.register(descriptor, select.EPOLLIN)

    def remove_descriptor(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        if not self.epoll.closed:
            self.epoll.unregister(descriptor)

    def close(self) -> None:
        self.epoll.close()

    def dispatch_events(self, timeout_s: float | None) -> None:
        for descriptor, mask in self.epoll.poll(timeout_s, 64):
            if handler := self._handlers.get(descriptor):
                handler(mask)


class Connection:
    """Sending never blocks, and both ends always read, so no two hosts can deadlock."""

    def __init__(
        self,
        stream: socket.socket,
        poller: Poller,
        handle_frame: FrameHandler,
        handle_close: Callable[[], None] | None = None,
    ) -> None:
        stream.setblocking(False)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
        self._stream = stream
        self._poller = poller
        self._handle_frame = handle_frame
        self._handle_close = handle_close
        self.is_closed = False
        self.backlog: deque[Buffer] = deque()
        self._prefix = b""  # the start of an incomplete prefix
        self._body: memoryview | None = None  # of a frame that is incomplete
        self._body_count = self._header_length = 0
        self._count_pending = getattr(stream, "pending", None)  # of a TLS stream, unseen by epoll
        poller.add_descriptor(stream.fileno(), self._handle_events)

    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None:
        if not self.is_closed:
            self.send_vectors(_encode_frame(header, buffers))

    def send_vectors(self, vectors: list[Buffer]) -> None:
        if self.backlog:
            self.backlog.extend(vectors)
            return
        self.backlog.extend(vectors)
        self._write_backlog()
        if self.backlog:
            self._poller.epoll.modify(self._stream, select.EPOLLIN | select.EPOLLOUT)

    def flush_backlog(self) -> None:
        """Block until everything is sent. The other end must not be waiting for this one to read."""
        while self.backlog:
            writable = select.poll()
            writable.register(self._stream, select.POLLOUT)
            writable.poll()
            self._handle_events(select.EPOLLOUT)

    def wait_for_input(self) -> None:
        """Block until something arrives, and handle it. No other connection is served."""
        self.flush_backlog()
        readable = select.poll()
        readable.register(self._stream, select.POLLIN)
        readable.poll()
        self.read_input()

    def read_input(self) -> None:
        """Handle what has already arrived."""
        if not self.is_closed:
            self._handle_events(select.EPOLLIN)

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.backlog.clear()
            self._poller.remove_descriptor(self._stream.fileno())
            self._stream.close()

    def _handle_events(self, mask: int) -> None:
        if mask & select.EPOLLOUT:
            self._write_backlog()
            if not self.backlog:
                self._poller.epoll.modify(self._stream, select.EPOLLIN)
        if mask & ~select.EPOLLOUT:
            try:
                is_open = self._read_frames()
                while is_open and self._count_pending and self._count_pending():
                    is_open = self._read_frames()
            except BlockingIOError:
                return
            except OSError:
                is_open = False
            if not is_open and not self.is_closed:
                if self._handle_close:  # first, so that the other end sees the close afterwards
                    self._handle_close()
                self.close()

    def _write_backlog(self) -> None:
        backlog = self.backlog
        try:
            sent_count = self._stream.sendmsg(itertools.islice(backlog, MAX_VECTOR_COUNT))
        except BlockingIOError:
            return
        except OSError:  # the reading side reports the closed connection
            backlog.clear()
            return
        while backlog and len(backlog[0]) <= sent_count:
            sent_count -= len(backlog.popleft())
        if sent_count:
            backlog[0] = memoryview(backlog[0])[sent_count:]

    def _read_frames(self) -> bool:
        """Read what has arrived. Return False at the end of the stream."""
        if self._body is None:
            data = self._stream.recv(READ_BYTES)
            if not data:
                return False
            self._parse_frames(memoryview(self._prefix + data))
        while (body := self._body) is not None:
            count = self._stream.recv_into(body[self._body_count :])
            if not count:
                return False
            self._body_count += count
            if self._body_count == len(body):
                self._body = None
                self._deliver_frame(body, self._header_length)
        return True

    def _parse_frames(self, data: memoryview) -> None:
        offset = 0
        while len(data) - offset >= _PREFIX.size:
            header_length, payload_length = _PREFIX.unpack_from(data, offset)
            if header_length + payload_length > MAX_FRAME_BYTES:
                raise ConnectionError(f"a frame exceeds {MAX_FRAME_BYTES} bytes")
            start = offset + _PREFIX.size
            offset = start + header_length + payload_length
            if not payload_length and offset <= len(data):
                self._deliver_frame(data[start:offset], header_length)
                continue
            body = memoryview(bytearray(header_length + payload_length))
            received = data[start:offset]
            body[: len(received)] = received
            if offset <= len(data):
                self._deliver_frame(body, header_length)
            else:
                self._body, self._body_count, self._header_length = (
                    body,
                    len(received),
                    header_length,
                )
        self._prefix = bytes(data[offset:])

    def _deliver_frame(self, body: memoryview, header_length: int) -> None:
        if not self.is_closed:
            self._handle_frame(body[:header_length], body[align_length(header_length) :])
