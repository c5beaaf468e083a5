"""Shrinks a contribution's payload or a round's sum without loss, for a disk or a TCP connection.

Nearly all of a payload's 32-bit values fit 16 bits, and many can be zero. A sum's 64-bit values
usually fit 32 bits. Other data is left as it is.
"""

import io
import zlib
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from orbitsplit.threads import map_in_threads

MIN_PACKED_BYTES = 4096
MAX_SPARSE_DENSITY = 0.75  # With fewer zeros, omitting them saves too little for its time.
CHUNK_BYTES = 1 << 20  # A longer value is packed in chunks, whose temporaries stay in the cache.
MIN_THREAD_CHUNK_COUNT = 8  # Fewer are packed before threads would have started.
SAMPLE_COUNT = 128
_RAW, _PACKED, _NARROWED, _CHUNKED = b"r", b"p", b"n", b"c"


class PackedWords(NamedTuple):
    word_count: int
    nonzero_mask: memoryview  # empty if `values` has every word
    values: memoryview  # int16, of the words in the mask
    wide_indices: memoryview  # uint32, of the words that do not fit int16
    wide_values: memoryview


_decode_words = msgspec.msgpack.Decoder(PackedWords).decode
_decode_chunks = msgspec.msgpack.Decoder(list[memoryview]).decode


def pack_words(data: bytes | memoryview) -> bytes:
    if len(data) > CHUNK_BYTES:
        view = memoryview(data)
        chunks = [view[start : start + CHUNK_BYTES] for start in range(0, len(data), CHUNK_BYTES)]
        return _CHUNKED + msgspec.msgpack.encode(_map_chunks(pack_words, chunks))
    if len(data) >= MIN_PACKED_BYTES and len(data) % 4 == 0:
        # A sample avoids full passes over a version or sum that the format cannot hold.
        stride = len(data) // (8 * SAMPLE_COUNT) | 1
        words = np.frombuffer(data, "<i4")
        sample = words[::stride]
        is_promising = np.count_nonzero(sample.astype("<i2") != sample) < len(sample) // 4
        if is_promising and (packed := _pack_short_words(words)):
            return packed
        if len(data) % 8 == 0:
            values = words.view("<i8")
            if _narrow_values(values[::stride]) and (narrow := _narrow_values(values)):
                return _NARROWED + narrow
    return _RAW + data


class PackedValue(msgspec.Struct, frozen=True, gc=False):
    """A value as a disk holds it, with the length and the slices of the original bytes.

    It stands for those as a relay's payload, which is only stored and sliced.
    """

    packed: bytes
    checksum: int  # the CRC-32 of `packed`
    byte_count: int

    def __len__(self) -> int:
        return self.byte_count

    def __getitem__(self, selection: slice) -> bytes:
        return unpack_words(self.packed)[selection]


def pack_value(value: bytes | PackedValue) -> PackedValue:
    if isinstance(value, PackedValue):
        return value
    return PackedValue(packed := pack_words(value), zlib.crc32(packed), len(value))


def unpack_words(data: bytes | memoryview) -> bytes:
    """Raise ValueError or IndexError if `data` is not a result of `pack_words`."""
    if data[:1] == _RAW:
        return bytes(data[1:])
    if data[:1] == _CHUNKED:
        return b"".join(_map_chunks(unpack_words, _decode_chunks(memoryview(data)[1:])))
    if data[:1] == _NARROWED:
        return np.frombuffer(data[1:], "<i4").astype("<i8").tobytes()
    packed = _decode_words(memoryview(data)[1:])
    values, mask = np.frombuffer(packed.values, "<i2"), None
    if packed.nonzero_mask:
        mask = np.unpackbits(np.frombuffer(packed.nonzero_mask, np.uint8))[: packed.word_count]
    stream = io.BytesIO(bytes(4 * len(values if mask is None else mask)))
    words = np.frombuffer(stream.getbuffer(), "<i4")
    if mask is None:
        words[:] = values
    else:
        words[np.flatnonzero(mask.view(bool))] = values.astype("<i4")
    if packed.wide_indices or packed.wide_values:
        words[np.frombuffer(packed.wide_indices, "<u4")] = np.frombuffer(packed.wide_values, "<i4")
    del words  # Without a view of its buffer, the stream returns that and not a copy.
    return stream.getvalue()


def _pack_short_words(words: np.ndarray) -> bytes | None:
    """Return None unless nearly all of `words` fit int16."""
    narrow = words.astype("<i2")
    wide_indices = (narrow != words).nonzero()[0]
    if len(wide_indices) >= len(words) // 8:
        return None
    mask, values = b"", narrow
    if np.count_nonzero(narrow) < len(words) * MAX_SPARSE_DENSITY:
        is_nonzero = narrow != 0
        mask = np.packbits(is_nonzero).tobytes()
        values = narrow.compress(is_nonzero)  # faster than narrow[is_nonzero]
    wide_parts = wide_indices.astype("<u4").data, words[wide_indices].data
    return _PACKED + msgspec.msgpack.encode((len(words), mask, values.data, *wide_parts))


def _narrow_values(values: np.ndarray) -> memoryview | None:
    """Return the int64 `values` as int32, or None unless all fit."""
    narrow = values.astype("<i4")
    return None if np.count_nonzero(narrow != values) else narrow.data


def _map_chunks(function: Callable[[memoryview], bytes], chunks: list[memoryview]) -> list[bytes]:
    if len(chunks) < MIN_THREAD_CHUNK_COUNT:
        return list(map(function, chunks))
    return map_in_threads(function, chunks)
