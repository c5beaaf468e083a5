"""Compresses a log's frames, which are too small to be compressed alone (journal/log-compression.md).

A segment is one raw DEFLATE stream that is flushed after each frame, so every prefix of whole
frames can be read. A compressed payload begins with a byte that MessagePack never uses, and with the
distance back to its segment's first frame as a little-endian uint16.
"""

import struct
import zlib

MARKER = 0xC1
# A reader that begins within a segment must decompress its earlier frames too.
MAX_SEGMENT_BYTE_COUNT = 4096

_PREFIX = struct.Struct("<BH")
_FLUSH_SUFFIX = b"\0\0\xff\xff"  # It ends every flush, so it is not stored.
# A compressor takes 30 KB with these, and a process can have thousands.
_LEVEL, _WINDOW_BITS, _MEMORY_LEVEL = 6, 12, 4


class FrameCompressor:
    def __init__(self) -> None:
        self._stream: zlib._Compress | None = None
        self._start = 0  # of the segment

    def compress_payload(self, payload: bytes, offset: int) -> bytes:
        """Return the stored payload of the frame that begins at `offset`."""
        if self._stream is None or offset - self._start > MAX_SEGMENT_BYTE_COUNT:
            self._stream = zlib.compressobj(_LEVEL, zlib.DEFLATED, -_WINDOW_BITS, _MEMORY_LEVEL)
            self._start = offset
        data = self._stream.compress(payload) + self._stream.flush(zlib.Z_SYNC_FLUSH)
        return _PREFIX.pack(MARKER, offset - self._start) + data[: -len(_FLUSH_SUFFIX)]

    def end_segment(self) -> None:
        self._stream = None


class FrameDecompressor:
    def __init__(self) -> None:
        self._stream = zlib.decompressobj(-_WINDOW_BITS)
        self._start = -1  # of the segment

    def decompress_payload(self, payload: bytes, offset: int) -> bytes:
        """Raise zlib.error unless the earlier frames of its segment were the previous arguments."""
        if (start := find_segment_start(payload, offset)) == offset:
            self._stream, self._start = zlib.decompressobj(-_WINDOW_BITS), offset
        elif start != self._start:
            raise zlib.error(f"its segment does not begin at byte {start}")
        return self._stream.decompress(payload[_PREFIX.size :] + _FLUSH_SUFFIX)


def find_segment_start(payload: bytes, offset: int) -> int:
    """Return the offset from which the frame at `offset` can be decompressed, given its first bytes."""
    is_compressed = len(payload) >= _PREFIX.size and payload[0] == MARKER
    return offset - payload[1] - (payload[2] << 8) if is_compressed else offset
