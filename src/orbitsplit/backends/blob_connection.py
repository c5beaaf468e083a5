"""A connection within one machine that sends a shared payload as its file's descriptor.

The payload is empty in its frame, and a frame with a reference precedes that one. A descriptor
is attached to the stream no later than its reference, so the receiver takes them in order.
"""

import array
import errno
import itertools
import os
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar, cast

from orbitsplit.backends.forking import SEND_INTERVAL_S
from orbitsplit.backends.transport import Buffer, Connection, FrameHandler, Poller
from orbitsplit.errors import JobError
from orbitsplit.records.shared_blobs import (
    MIN_SHARED_BYTE_COUNT,
    BlobFile,
    get_file,
    get_range,
    open_blob,
)
from orbitsplit.simulation.world import World

MAX_DESCRIPTOR_COUNT = 16  # of one write, and so of one read
_ANCILLARY_BYTE_COUNT = socket.CMSG_SPACE(4 * MAX_DESCRIPTOR_COUNT)
_REFERENCE_HEADER = b"\xc0"  # None in MessagePack, which is no other frame's header
_REFERENCE = struct.Struct("<QQ")  # the payload's start and stop in its file
_Result = TypeVar("_Result")


class _DescriptorStream:
    """Attaches the descriptors of `unsent_files` to its writes, and collects those of its reads."""

    def __init__(self, stream: socket.socket) -> None:
        self._stream = stream
        self.unsent_files: deque[BlobFile] = deque()
        self.received_descriptors: deque[int] = deque()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def send(self, data: Buffer) -> int:
        return self.sendmsg([data])

    def sendmsg(self, buffers: Iterable[Buffer]) -> int:
        files = list(itertools.islice(self.unsent_files, MAX_DESCRIPTOR_COUNT))
        if not files:
            return self._stream.sendmsg(buffers)
        if len(files) < len(self.unsent_files):  # The others need bytes to be attached to.
            buffers = [memoryview(next(iter(buffers)))[:1]]
        descriptors = array.array("i", [file.descriptor for file in files])
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, descriptors)
        try:
            count = self._stream.sendmsg(buffers, [rights])
        except OSError as error:  # The user's descriptors in transit are limited by `ulimit -n`.
            if error.errno != errno.ETOOMANYREFS:
                raise
            time.sleep(SEND_INTERVAL_S)  # The socket stays writable, so its poller does not wait.
            raise BlockingIOError from None
        for _file in files:
            self.unsent_files.popleft()
        return count

    def recv(self, byte_count: int) -> bytes:
        return self._receive_message(self._stream.recvmsg, byte_count)

    def recv_into(self, buffer: memoryview) -> int:
        return self._receive_message(self._stream.recvmsg_into, [buffer])

    def _receive_message(
        self, receive: Callable[..., tuple[_Result, Any, int, Any]], target: object
    ) -> _Result:
        result, messages, result_flags, _ = receive(
            target, _ANCILLARY_BYTE_COUNT, socket.MSG_CMSG_CLOEXEC
        )
        for _, _, data in messages:
            self.received_descriptors.extend(array.array("i", data))
        if result_flags & socket.MSG_CTRUNC:
            raise JobError("a process has no file descriptor left for a payload; raise ulimit -n")
        return result

    def close(self) -> None:
        self.unsent_files.clear()
        while self.received_descriptors:
            os.close(self.received_descriptors.pop())
        self._stream.close()


class BlobConnection(Connection):
    """Both ends must have this class."""

    def __init__(
        self,
        stream: socket.socket,
        poller: Poller,
        handle_frame: FrameHandler,
        handle_close: Callable[[], None] | None = None,
    ) -> None:
        self._descriptor_stream = _DescriptorStream(stream)
        self._handle_whole_frame = handle_frame
        self._next_payload: bytes | None = None
        stream = cast(socket.socket, self._descriptor_stream)
        super().__init__(stream, poller, self._attach_blob, handle_close)

    def send_frame(self, header: object, buffers: Sequence[Buffer] = ()) -> None:
        if len(buffers) == 1 and (file := get_file(buffers[0])) and not self.is_closed:
            self._descriptor_stream.unsent_files.append(file)
            super().send_frame(None, [_REFERENCE.pack(*get_range(file, buffers[0]))])
            buffers = ()
        super().send_frame(header, buffers)

    def _attach_blob(self, header: memoryview, payload: memoryview) -> None:
        if header == _REFERENCE_HEADER:
            descriptor = self._descriptor_stream.received_descriptors.popleft()
            self._next_payload = open_blob(descriptor, *_REFERENCE.unpack(payload))
            return
        if self._next_payload:
            payload, self._next_payload = memoryview(self._next_payload), None
        self._handle_whole_frame(header, payload)


def can_share_blobs(world: World) -> bool:
    """Return whether the job gains from `BlobConnection`."""
    is_large = world.learner.version_byte_count >= MIN_SHARED_BYTE_COUNT
    return is_large and world.scenario.runtime.shared_memory


def get_local_connection_type(poller: Poller) -> type[Connection]:
    """Return the class of the connections between a machine's hosts, dispatcher and workers."""
    return BlobConnection if poller.shares_blobs else Connection
