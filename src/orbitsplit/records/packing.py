"""Shrinks a contribution's payload without loss, for a disk or a TCP connection.

About half of its 32-bit values are zero, and nearly all fit 16 bits. Other data is left as it is.
"""

from typing import NamedTuple

import msgspec
import numpy as np

MIN_PACKED_BYTES = 4096
_RAW, _PACKED = b"r", b"p"


class PackedWords(NamedTuple):
    word_count: int
    nonzero_mask: bytes
    values: bytes  # int16, of the words that are not zero
    wide_indices: bytes  # uint32, of the words that do not fit int16
    wide_values: bytes


_decode_words = msgspec.msgpack.Decoder(PackedWords).decode


def pack_words(data: bytes) -> bytes:
    if len(data) >= MIN_PACKED_BYTES and len(data) % 4 == 0:
        words = np.frombuffer(data, "<i4")
        narrow = words.astype("<i2")
        is_wide = narrow != words
        if np.count_nonzero(is_wide) < len(words) // 8:
            mask, wide_indices = narrow != 0, np.flatnonzero(is_wide)
            parts = (
                np.packbits(mask),
                narrow.compress(mask),  # several times faster than narrow[mask]
                wide_indices.astype("<u4"),
                words[wide_indices],
            )
            return _PACKED + msgspec.msgpack.encode((len(words), *(part.data for part in parts)))
    return _RAW + data


def unpack_words(data: bytes) -> bytes:
    """Raise ValueError or IndexError if `data` is not a result of `pack_words`."""
    if data[:1] == _RAW:
        return data[1:]
    packed = _decode_words(memoryview(data)[1:])
    mask = np.unpackbits(np.frombuffer(packed.nonzero_mask, np.uint8))[: packed.word_count]
    words = np.zeros(len(mask), "<i4")
    words[np.flatnonzero(mask.view(bool))] = np.frombuffer(packed.values, "<i2")
    words[np.frombuffer(packed.wide_indices, "<u4")] = np.frombuffer(packed.wide_values, "<i4")
    return words.tobytes()
