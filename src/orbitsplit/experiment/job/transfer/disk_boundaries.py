"""Divides a node's disk at its values, so that an archived version has the extents of `versions/`."""

import contextlib
import os
from collections.abc import Iterator

import msgspec

from orbitsplit.records.disk_format import BLOCK_BYTES, load_state

MIN_VALUE_BYTE_COUNT = 2 * BLOCK_BYTES  # A shorter value saves too little for its two extents.
_CHUNKED_PREFIX = b"c"  # of `pack_words`


def find_value_boundaries(descriptor: int) -> Iterator[int]:
    """Yield the ends of each long value, after its one-byte prefix. They affect only a pack's size."""
    with contextlib.suppress(msgspec.DecodeError):
        for extent in state.extents.values() if (state := load_state(descriptor)) else ():
            if extent.byte_count < MIN_VALUE_BYTE_COUNT:
                continue
            stop = (start := extent.block * BLOCK_BYTES) + extent.byte_count
            if os.pread(descriptor, 1, start) != _CHUNKED_PREFIX:
                yield from (start + 1, stop)
                continue
            encoded = os.pread(descriptor, extent.byte_count - 1, start + 1)
            for chunk in reversed(msgspec.msgpack.decode(encoded, type=list[memoryview])):
                yield from (stop - len(chunk) + 1, stop)
                stop -= len(chunk) + _count_header_bytes(len(chunk))


def _count_header_bytes(byte_count: int) -> int:
    """Return the length of MessagePack's header for that many bytes."""
    return 2 if byte_count < 1 << 8 else 3 if byte_count < 1 << 16 else 5
