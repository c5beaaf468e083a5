"""Passes bulk envelopes between standing hosts in shared memory, by reference.

The sender writes them into its own region. The receiver decodes them in place when its slot is
granted, and clears a flag, after which the sender reuses the memory.
"""

import msgspec

from orbitsplit.backends.shared_buffers import Region
from orbitsplit.simulation.control import AnyEnvelope
from orbitsplit.units import round_up

FLAG_BYTES = 64
_encode_into = msgspec.msgpack.Encoder().encode_into
_decode = msgspec.msgpack.Decoder(list[AnyEnvelope]).decode
_buffer = bytearray()


class SharedParcels:
    def __init__(self, region: Region) -> None:
        self._region = region
        self._offsets: list[int] = []

    def write_parcel(self, envelopes: list[AnyEnvelope]) -> tuple[int, int] | None:
        """Return the offset and length of the parcel, or None if the region is full."""
        region, memory = self._region, self._region.memory
        for offset in [offset for offset in self._offsets if not memory[offset]]:
            self._offsets.remove(offset)
            region.release_bytes(offset)
        _encode_into(envelopes, _buffer)
        start = region.allocate_bytes(round_up(FLAG_BYTES + len(_buffer), FLAG_BYTES))
        if start is None:
            return None
        self._offsets.append(start)
        memory[start] = 1
        memory[start + FLAG_BYTES : start + FLAG_BYTES + len(_buffer)] = _buffer
        return start, len(_buffer)

    def read_parcel(self, offset: int, length: int) -> list[AnyEnvelope]:
        memory = self._region.memory
        envelopes = _decode(memory[offset + FLAG_BYTES : offset + FLAG_BYTES + length])
        memory[offset] = 0
        return envelopes

    def release_parcels(self) -> None:
        """The job has ended, so no receiver will read them."""
        while self._offsets:
            self._region.release_bytes(self._offsets.pop())
