"""Grants and reports in shared memory. Only a slot's last host wakes the coordinator."""

import mmap
import struct
import threading
from pathlib import Path

import msgspec

MAILBOX_BYTES = 8192
MAX_HOST_COUNT = 1024
_LENGTH = struct.Struct("<I")
_encode = msgspec.msgpack.Encoder().encode
_fence = threading.Lock()  # taking it orders a store before the following loads


class Mailboxes:
    def __init__(self, path: Path) -> None:
        with path.open("a+b") as stream:
            stream.truncate(MAX_HOST_COUNT * (1 + MAILBOX_BYTES))
            self.memory = mmap.mmap(stream.fileno(), 0)  # begins with a flag for each awaited host

    def write_frame(self, host: int, frame: object) -> bool:
        """Return False, and leave the mailbox empty, if `frame` is too large."""
        data, offset = _encode(frame), MAX_HOST_COUNT + host * MAILBOX_BYTES
        data = data if len(data) <= MAILBOX_BYTES - _LENGTH.size else b""
        self.memory[offset : offset + _LENGTH.size + len(data)] = _LENGTH.pack(len(data)) + data
        return bool(data)

    def read_frame(self, host: int) -> bytes:
        offset = MAX_HOST_COUNT + host * MAILBOX_BYTES
        (length,) = _LENGTH.unpack_from(self.memory, offset)
        return self.memory[offset + _LENGTH.size : offset + _LENGTH.size + length]

    def clear_flag(self, host: int) -> bool:
        """Return whether no host is awaited any more."""
        self.memory[host] = 0
        with _fence:
            return self.memory.find(b"\1", 0, MAX_HOST_COUNT) < 0
