"""Shrinks the models in the frames of one TCP connection, without loss.

Gateways send the same version to many relays, so a connection repeats it by reference. Contributions
are packed by `records/packing.py`. Packing takes under a tenth of
zlib's time, which matters because one process unpacks every contribution (journal/cluster.md).
"""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from orbitsplit.backends.frames import EnvelopeBatch, PacketBody
from orbitsplit.protocol import messages as m
from orbitsplit.records.packing import pack_words, unpack_words

REPEATED = b""  # in place of the connection's previous version
_RAW = b"r"


class FramePacker:
    """One end of one direction of a connection. It changes each frame in place."""

    def __init__(self, version: bytes = b"") -> None:
        self.version = version  # the last one that the connection has carried

    def pack_frame(self, frame: object) -> None:
        _map_frame(frame, self._pack_version, pack_words)

    def unpack_frame(self, frame: object) -> None:
        _map_frame(frame, self._unpack_version, unpack_words)

    def _pack_version(self, data: bytes) -> bytes:
        previous, self.version = self.version, data
        return REPEATED if data == previous else _RAW + data

    def _unpack_version(self, data: bytes) -> bytes:
        if data != REPEATED:
            self.version = data[1:]
        return self.version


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
        return message

    if isinstance(frame, EnvelopeBatch):
        for envelope in frame.envelopes:
            envelope.message = map_message(envelope.message)
    elif isinstance(frame, PacketBody):
        frame.body = map_message(frame.body)
