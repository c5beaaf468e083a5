"""Framed stream connections. A frame is a MessagePack header and raw buffers."""

import contextlib
import io
import itertools
import select
import socket
import struct
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from orbitsplit.records.member_values import create_frame_encoder

MAX_POLL_TIMEOUT_S = 2_000_000.0  # `poll` and sockets take milliseconds in an int32.
READ_BYTES = 1 << 12  # The rest of a longer frame is read straight into its own memory.
MAX_RETAINED_SEND_BYTES = 1 << 18
# Such a payload is padded to start where a read ends, so that `recv` returns it as one object.
MIN_UNCOPIED_BYTES = 1 << 16
SEND_BUFFER_BYTES = 4 << 20  # a step's activations in one write, where the kernel allows it
MAX_VECTOR_COUNT = 512
MAX_FRAME_BYTES = 1 << 32
MAX_EVENT_COUNT = 40  # of one poll. Their array is then small enough for Python's own allocator.
_PREFIX = struct.Struct("<QQ")  # the lengths of the header, and of the payload with its padding
_pack_prefix, _unpack_prefix = _PREFIX.pack_into, _PREFIX.unpack_from
_PREFIX_BYTE_COUNT, _EPOLLOUT = _PREFIX.size, select.EPOLLOUT
_NO_PAYLOAD = memoryview(b"")
_encode_into = create_frame_encoder().encode_into

Buffer = bytes | bytearray | memoryview
FrameHandler = Callable[[memoryview, memoryview], None]


class InvalidFrameError(ConnectionError):
    """It closes the connection on which the frame arrived. A handler's other errors propagate."""


def encode_header_frame(header: object) -> bytearray:
    """Return a frame without a payload, in memory of its own."""
    _encode_into(header, frame := bytearray(), _PREFIX_BYTE_COUNT)
    _pack_prefix(frame, 0, len(frame) - _PREFIX_BYTE_COUNT, 0)
    return frame


def _encode_vectors(header: object, buffers: Sequence[Buffer]) -> list[Buffer]:
    payload = buffers[0]
    if len(buffers) > 1 or len(payload) < MIN_UNCOPIED_BYTES or not memoryview(payload).readonly:
        payload = b"".join(buffers)
    _encode_into(header, start := bytearray(), _PREFIX_BYTE_COUNT)
    padding = bytes(-len(start) % READ_BYTES if len(payload) >= MIN_UNCOPIED_BYTES else 0)
    _pack_prefix(start, 0, len(start) - _PREFIX_BYTE_COUNT, len(padding) + len(payload))
    return [start + padding, payload]


def _create_buffer(start: Buffer, byte_count: int) -> io.BytesIO:
    (buffer := io.BytesIO(bytes(byte_count))).write(start)
    return buffer


class RequestStream:
    """Blocking, one frame without a payload at a time. Every failure is an OSError."""

    def __init__(self, stream: socket.socket) -> None:
        self.stream = stream

    def send(self, message: object) -> None:
        self.stream.sendall(encode_header_frame(message))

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

    __slots__ = ("_handlers", "epoll", "send_buffer", "shares_blobs")

    def __init__(self, shares_blobs: bool = False) -> None:
        """`shares_blobs` selects `BlobConnection` between hosts and within their pool."""
        self.shares_blobs = shares_blobs
        self.epoll = select.epoll()
        self._handlers: dict[int, Callable[[int], None]] = {}
        self.send_buffer = bytearray()  # Its connections share it, so that it stays in the cache.

    def add_descriptor(
        self, descriptor: int, handler: Callable[[int], None], flags: int = 0
    ) -> None:
        self._handlers[descriptor] = handler
        self.epoll.register(descriptor, select.EPOLLIN | flags)

    def remove_descriptor(self, descriptor: int) -> None:
        del self._handlers[descriptor]
        if not self.epoll.closed:
            self.epoll.unregister(descriptor)

    def close(self) -> None:
        self.epoll.close()

    def dispatch_events(self, timeout_s: float | None) -> None:
        for descriptor, mask in self.epoll.poll(timeout_s, MAX_EVENT_COUNT):
            if descriptor in self._handlers:
                self._handlers[descriptor](mask)


class DeferredPoller(Poller):
    """Its descriptors wake the process of `parent` only once after each `request_wakeup`."""

    def __init__(self, parent: Poller) -> None:
        super().__init__(parent.shares_blobs)
        self._parent = parent
        self._is_requested = True
        parent.add_descriptor(self.epoll.fileno(), self._handle_wakeup, select.EPOLLONESHOT)

    def request_wakeup(self) -> None:
        if not self._is_requested:
            self._is_requested = True
            self._parent.epoll.modify(self.epoll, select.EPOLLIN | select.EPOLLONESHOT)

    def _handle_wakeup(self, mask: int) -> None:
        self._is_requested = False
        self.dispatch_events(0)


class Connection:
    """Sending never blocks, and both ends always read, so no two hosts can deadlock."""

    __slots__ = (
        "_count_pending", "_handle_close", "_handle_frame", "_partial", "_partial_byte_count",
        "_partial_header", "_poller", "_stream", "backlog", "is_closed",
    )  # fmt: skip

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
        self._partial_byte_count = 0  # of the prefix, header or payload that is incomplete
        self._partial: io.BytesIO | None = None  # filled up to its position, if that is not 0
        self._partial_header: memoryview | None = None  # if that header's payload is incomplete
        self._count_pending = getattr(stream, "pending", None)  # of a TLS stream, unseen by epoll
        poller.add_descriptor(stream.fileno(), self._handle_events)

    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None:
        """A large read-only buffer is sent without a copy, so its memory must not change."""
        if self.is_closed:
            return
        if buffers:
            self.send_vectors(_encode_vectors(header, buffers))
            return
        frame, sent_count = self._poller.send_buffer, 0
        _encode_into(header, frame, _PREFIX_BYTE_COUNT)
        byte_count = len(frame)
        _pack_prefix(frame, 0, byte_count - _PREFIX_BYTE_COUNT, 0)
        if not self.backlog:
            try:
                sent_count = self._stream.send(frame)
            except OSError:  # `_write_backlog` tells a full socket from a closed one
                sent_count = 0
        if sent_count < byte_count:
            self._poller.send_buffer = bytearray()
            self.send_vectors([memoryview(frame)[sent_count:]])
        elif byte_count > MAX_RETAINED_SEND_BYTES:
            self._poller.send_buffer = bytearray()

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
        self.poll_input(None)
        self.read_input()

    def poll_input(self, timeout_s: float | None) -> None:
        """Block until something can be read from this connection, whatever arrives on others."""
        readable = select.poll()
        readable.register(self._stream, select.POLLIN)
        readable.poll(timeout_s and 1000 * timeout_s)

    def read_input(self) -> None:
        """Handle what has already arrived."""
        if not self.is_closed:
            self._handle_events(select.EPOLLIN)

    def shut_down(self) -> None:
        """Have both ends read the end of the stream."""
        with contextlib.suppress(OSError):
            self._stream.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.backlog.clear()
            self._poller.remove_descriptor(self._stream.fileno())
            self._stream.close()

    def _handle_events(self, mask: int) -> None:
        if mask & _EPOLLOUT:
            self._write_backlog()
            if not self.backlog:
                self._poller.epoll.modify(self._stream, select.EPOLLIN)
            if mask == select.EPOLLOUT:
                return
        try:
            while not self.is_closed:
                try:
                    is_partial = self._partial_byte_count > 0
                    data = self._read_partial() if is_partial else self._stream.recv(READ_BYTES)
                except BlockingIOError:
                    return
                except OSError:
                    break
                if not data:
                    break
                if (header := self._partial_header) is None:
                    self._parse_frames(data)
                else:
                    self._partial_header = None
                    self._handle_frame(header, memoryview(data))
                is_drained = len(data) != READ_BYTES and not self._partial_byte_count
                if is_drained and not (self._count_pending and self._count_pending()):
                    return
        except InvalidFrameError:
            pass
        if not self.is_closed:
            if self._handle_close:  # first, so that the other end sees the close afterwards
                self._handle_close()
            self.close()

    def _write_backlog(self) -> None:
        backlog = self.backlog
        try:
            sent_count = self._stream.sendmsg(itertools.islice(backlog, MAX_VECTOR_COUNT))
        except BlockingIOError:
            return
        except OSError:  # The stream now lacks bytes, so both ends must read its end.
            backlog.clear()
            self.shut_down()
            return
        while backlog and len(backlog[0]) <= sent_count:
            sent_count -= len(backlog.popleft())
        if sent_count:
            backlog[0] = memoryview(backlog[0])[sent_count:]

    def _read_partial(self) -> bytes:
        """Return it once it is complete, or nothing at the stream's end. Raise BlockingIOError before."""
        if (partial := self._partial) is None:  # `recv` does not fill its result with zeros first.
            data = self._stream.recv(self._partial_byte_count)
            if len(data) in (0, self._partial_byte_count):
                self._partial_byte_count = 0
                return data
            partial = self._partial = _create_buffer(data, self._partial_byte_count)
        while partial.tell() < self._partial_byte_count:
            with partial.getbuffer() as view, view[partial.tell() :] as rest:
                if not (count := self._stream.recv_into(rest)):
                    return b""
            partial.seek(count, io.SEEK_CUR)
        self._partial, self._partial_byte_count = None, 0
        return partial.getvalue()  # not a copy

    def _start_partial(self, start: Buffer, byte_count: int) -> None:
        if byte_count > MAX_FRAME_BYTES:
            raise InvalidFrameError(f"a frame exceeds {MAX_FRAME_BYTES} bytes")
        self._partial_byte_count = byte_count
        self._partial = _create_buffer(start, byte_count) if start else None

    def _parse_frames(self, data: bytes) -> None:
        """A handler may keep a frame's payload, which views a whole `bytes`."""
        view, start, length = memoryview(data), 0, len(data)
        while start < length and not self.is_closed:
            if (header_start := start + _PREFIX_BYTE_COUNT) > length:
                self._start_partial(view[start:], _PREFIX_BYTE_COUNT)
                return
            header_length, payload_length = _unpack_prefix(data, start)
            payload_start = header_end = header_start + header_length
            end = header_end + payload_length
            if payload_length >= MIN_UNCOPIED_BYTES:
                payload_start += (start - header_end) % READ_BYTES
            if payload_start > length:
                self._start_partial(view[start:], payload_start - start)
                return
            header = view[header_start:header_end]
            if end > length:
                self._partial_header = header
                self._start_partial(view[payload_start:], end - payload_start)
                return
            payload = memoryview(data[payload_start:end]) if payload_length else _NO_PAYLOAD
            self._handle_frame(header, payload)
            start = end
