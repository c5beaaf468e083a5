"""Shrinks the models in the frames of one TCP connection, without loss.

Gateways send the same version to many relays, so a connection repeats it by reference. About half
of a contribution's 32-bit values are zero, and nearly all fit 16 bits. Packing takes under a tenth of
zlib's time, which matters because one process unpacks every contribution (journal/cluster.md).
"""

from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from orbitsplit.backends.frames import EnvelopeBatch, PacketBody
from orbitsplit.protocol import messages as m

MIN_PACKED_BYTES = 4096
REPEATED = b""  # in place of the connection's previous version
_RAW, _PACKED = b"r", b"p"


class PackedWords(NamedTuple):
    word_count: int
    nonzero_mask: bytes
    values: bytes  # int16, of the words that are not zero
    wide_indices: bytes  # uint32, of the words that do not fit int16
    wide_values: bytes


_decode_words = msgspec.msgpack.Decoder(PackedWords).decode


class FramePacker:
    """One end of one direction of a connection. It changes each frame in place."""

    def __init__(self) -> None:
        self._version = b""

    def pack_frame(self, frame: object) -> None:
        _map_frame(frame, self._pack_version, pack_words)

    def unpack_frame(self, frame: object) -> None:
        _map_frame(frame, self._unpack_version, unpack_words)

    def _pack_version(self, data: bytes) -> bytes:
        previous, self._version = self._version, data
        return REPEATED if data == previous else _RAW + data

    def _unpack_version(self, data: bytes) -> bytes:
        if data != REPEATED:
            self._version = data[1:]
        return self._version


def pack_words(data: bytes) -> bytes:
    if len(data) >= MIN_PACKED_BYTES and len(data) % 4 == 0:
        words = np.frombuffer(data, "<i4")
        narrow = words.astype("<i2")
        wide_indices = np.flatnonzero(narrow != words)
        if len(wide_indices) < len(words) // 8:
            mask = narrow != 0
            parts = (
                np.packbits(mask),
                narrow[mask],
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
    words[mask.view(bool)] = np.frombuffer(packed.values, "<i2")
    words[np.frombuffer(packed.wide_indices, "<u4")] = np.frombuffer(packed.wide_values, "<i4")
    return words.tobytes()


def _map_frame(
    frame: object, map_version: Callable[[bytes], bytes], map_update: Callable[[bytes], bytes]
) -> None:
    def map_message(message: Any) -> Any:
        kind = type(message)
        if kind is m.Packet:
            body = map_message(message.body)
            return message if body is message.body else replace(message, body=body)
        if kind is m.VersionPart:
            return replace(message, data=map_version(message.data))
        if kind is m.VersionReply and message.file is not None:
            return replace(message, file=map_version(message.file))
        if kind is m.UploadPart:
            return replace(message, data=map_update(message.data))
        if kind is m.Submission and message.payload is not None:
            return replace(message, payload=map_update(message.payload))
        return message

    if isinstance(frame, EnvelopeBatch):
        for envelope in frame.envelopes:
            envelope.message = map_message(envelope.message)
    elif isinstance(frame, PacketBody):
        frame.body = map_message(frame.body)
