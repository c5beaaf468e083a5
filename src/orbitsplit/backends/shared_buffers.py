"""Memory through which a relay's process and a sensor host on the same machine exchange tensors.

A socket copies each byte twice and clears a kernel page for it. Here the relay leases a buffer
for each message and writes into it; the sensor host reads it in place and writes its reply over
it. A buffer that already lies in a lease is sent as it is. The frame on the socket then carries only
the buffer's index.
"""

import mmap
import os
import weakref
from collections.abc import Iterable
from typing import Any

import numpy as np

from orbitsplit.backends.transport import align_length

MAP_NORESERVE = 0x4000  # only the pages that are touched take memory
MAX_ARENA_BYTES = 16 << 30
SPARE_BUFFER_COUNT = 2  # for duplicated and late messages


class BufferArena:
    """Every relay's buffers. Create it before forking, so that the hosts inherit the mapping."""

    def __init__(self, relay_count: int, sensors_per_round: int, buffer_bytes: int) -> None:
        self.identity = os.urandom(8)  # tells hosts on different machines apart
        self.buffer_bytes = align_length(buffer_bytes)
        self.buffers_per_relay = min(
            sensors_per_round + SPARE_BUFFER_COUNT,
            MAX_ARENA_BYTES // (relay_count * self.buffer_bytes),
        )
        byte_count = max(relay_count * self.buffers_per_relay, 1) * self.buffer_bytes
        self.memory = memoryview(mmap.mmap(-1, byte_count, flags=mmap.MAP_SHARED | MAP_NORESERVE))

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"memory": None}  # only a fork shares it

    def get_buffer(self, index: int, length: int) -> memoryview:
        offset = index * self.buffer_bytes
        return self.memory[offset : offset + length]


class BufferPool:
    """The buffers of one host's relays. A buffer is free again once no view of it is left."""

    def __init__(self, arena: BufferArena, relays: Iterable[int]) -> None:
        self._arena = arena
        count = arena.buffers_per_relay
        self._free = [relay * count + index for relay in relays for index in range(count)]
        self._leases: dict[int, tuple[int, weakref.ref[np.ndarray]]] = {}  # by the owner's id

    def share_buffer(self, buffer: bytes | bytearray | memoryview) -> tuple[int, memoryview] | None:
        """Return the index and memory of a lease that starts with `buffer`, if one is free.

        A `buffer` within a lease must start where that lease does.
        """
        if isinstance(buffer, memoryview) and (lease := self._leases.get(id(buffer.obj))):
            return lease[0], memoryview(buffer.obj)
        if not self._free:
            return None
        index = self._free.pop()
        owner = np.frombuffer(self._arena.get_buffer(index, self._arena.buffer_bytes), np.uint8)
        key = id(owner)
        reference = weakref.ref(owner, lambda _: self._free.append(self._leases.pop(key)[0]))
        self._leases[key] = (index, reference)
        owner.data[: len(buffer)] = buffer
        return index, owner.data
