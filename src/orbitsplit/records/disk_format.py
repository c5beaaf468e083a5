"""The file that holds a node's keys and values, and its reader.

The file is a sequence of blocks. Blocks 0 and 1 each hold a root: a length and a CRC-32
(little-endian uint32 each), then `Root` in MessagePack. Every other extent holds a packed value or
an index. A commit writes its extents and its root without a barrier between them, so the newer root
is valid only if the extents that it added are intact. The other root was synced before.
After its sync, a commit replaces that other root with a copy of its own whose `synced_sequence`
equals `sequence`. A checksum failure in such a commit is corruption, and does not roll it back.
A sector that the device cannot read fails its checksum too.
"""

import errno
import io
import os
import struct
import zlib
from collections.abc import Iterable, Mapping
from typing import BinaryIO, NamedTuple

import msgspec

from orbitsplit.records.packing import pack_words, unpack_words

BLOCK_BYTES = 4096
CHUNK_BYTES = 128 * 1024
ROOT_COUNT = 2
MEDIA_ERRNOS = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # the last two from a file system's checks
_HEADER = struct.Struct("<II")


class Extent(msgspec.Struct, array_like=True, frozen=True, gc=False):
    block: int
    byte_count: int
    checksum: int
    sequence: int  # of the commit that wrote it

    @property
    def end_block(self) -> int:
        return self.block + count_blocks(self.byte_count)


class Root(msgspec.Struct, array_like=True, frozen=True):
    sequence: int
    synced_sequence: int  # Extents up to this commit were synced before this root was written.
    index: Extent | None  # a map of keys to extents
    changes: dict[str, Extent | None]  # since `index` was written; None is a deletion


class DiskState(NamedTuple):
    root_block: int
    root: Root
    extents: dict[str, Extent]
    has_rejected_root: bool = False  # The other root, or its commit, is torn or corrupt.


EMPTY_ROOT = Root(0, 0, None, {})
_decode_root = msgspec.msgpack.Decoder(Root).decode
_decode_index = msgspec.msgpack.Decoder(dict[str, Extent]).decode


def count_blocks(byte_count: int) -> int:
    return -(-byte_count // BLOCK_BYTES)


def pad_to_blocks(data: bytes) -> bytes:
    """A write of a partial block would read that block from the device first."""
    return data.ljust(count_blocks(len(data)) * BLOCK_BYTES, b"\0")


def encode_root(root: Root) -> bytes:
    """Return whole blocks. More than one means that `root.changes` must move to an index."""
    payload = msgspec.msgpack.encode(root)
    return pad_to_blocks(_HEADER.pack(len(payload), zlib.crc32(payload)) + payload)


def encode_disk(values: Mapping[str, bytes]) -> bytes:
    """Return a file without free blocks. It must be written atomically."""
    write_disk(stream := io.BytesIO(), ((key, pack_words(value)) for key, value in values.items()))
    return stream.getvalue()


def write_disk(stream: BinaryIO, packed_values: Iterable[tuple[str, bytes]]) -> None:
    """Write a new file, in which the values follow the roots in their order, each in whole blocks."""
    stream.write(bytes(ROOT_COUNT * BLOCK_BYTES))

    def append_extent(data: bytes) -> Extent:
        block = stream.tell() // BLOCK_BYTES
        stream.write(pad_to_blocks(data))
        return Extent(block, len(data), zlib.crc32(data), 1)

    extents = {key: append_extent(packed) for key, packed in packed_values}
    index = append_extent(msgspec.msgpack.encode(extents))
    stream.seek(0)
    stream.write(encode_root(Root(1, 1, index, {})) * ROOT_COUNT)


def read_range(descriptor: int, byte_count: int, offset: int) -> bytes | None:
    """Return None if the device cannot read one of those bytes."""
    try:
        return os.pread(descriptor, byte_count, offset)
    except OSError as error:
        if error.errno in MEDIA_ERRNOS:
            return None
        raise


def drop_cached_pages(descriptor: int) -> None:
    """Pages that stay in use are never evicted, and would hide the device's damage until a reboot."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def read_extent(descriptor: int, extent: Extent) -> bytes | None:
    data = read_range(descriptor, extent.byte_count, extent.block * BLOCK_BYTES) or b""
    return data if len(data) == extent.byte_count and zlib.crc32(data) == extent.checksum else None


def is_intact(descriptor: int, extent: Extent) -> bool:
    """Return whether `read_extent` would succeed. Each chunk is checked while it is in the cache."""
    start, checksum, read_count = extent.block * BLOCK_BYTES, 0, 0
    for offset in range(0, extent.byte_count, CHUNK_BYTES):
        byte_count = min(CHUNK_BYTES, extent.byte_count - offset)
        chunk = read_range(descriptor, byte_count, start + offset) or b""
        checksum, read_count = zlib.crc32(chunk, checksum), read_count + len(chunk)
    return (read_count, checksum) == (extent.byte_count, extent.checksum)


def read_value(descriptor: int, extent: Extent | None) -> bytes | None:
    """Return None if `extent` is None or fails its CRC-32 check."""
    data = None if extent is None else read_extent(descriptor, extent)
    return None if data is None else unpack_words(data)


def load_state(descriptor: int) -> DiskState | None:
    """Return the last complete commit, or None if there is none."""
    blocks = _read_root_blocks(descriptor)
    roots = [(root, block) for block, data in enumerate(blocks) if (root := _parse_root(data))]
    has_corrupt_root = len(roots) < sum(data is None or any(data) for data in blocks)
    roots.sort(key=lambda entry: (entry[0].sequence, entry[0].synced_sequence), reverse=True)
    for rank, (root, block) in enumerate(roots):
        extents = _read_index(descriptor, root)
        if extents is not None and (rank or _is_complete(descriptor, root, extents.values())):
            return DiskState(block, root, extents, has_corrupt_root or rank > 0)
    return None


def has_intact_index(descriptor: int, root: Root) -> bool:
    """Return whether a reader finds the keys of `root`, and has another root to fall back on."""
    roots = list(map(_parse_root, _read_root_blocks(descriptor)))
    return all(roots) and root in roots and (not root.index or is_intact(descriptor, root.index))


def apply_changes(extents: dict[str, Extent], changes: Mapping[str, Extent | None]) -> None:
    for key, extent in changes.items():
        if extent is None:
            extents.pop(key, None)
        else:
            extents[key] = extent


def _read_root_blocks(descriptor: int) -> list[bytes | None]:
    return [read_range(descriptor, BLOCK_BYTES, block * BLOCK_BYTES) for block in range(ROOT_COUNT)]


def _parse_root(data: bytes | None) -> Root | None:
    if data is None:
        return None
    length, checksum = _HEADER.unpack_from(data.ljust(_HEADER.size, b"\0"))
    payload = data[_HEADER.size : _HEADER.size + length]
    is_valid = 0 < length == len(payload) and zlib.crc32(payload) == checksum
    return _decode_root(payload) if is_valid else None


def _read_index(descriptor: int, root: Root) -> dict[str, Extent] | None:
    extents: dict[str, Extent] = {}
    if root.index:
        if (data := read_extent(descriptor, root.index)) is None:
            return None
        extents = _decode_index(data)
    apply_changes(extents, root.changes)
    return extents


def _is_complete(descriptor: int, root: Root, extents: Iterable[Extent]) -> bool:
    return all(
        is_intact(descriptor, extent)
        for extent in extents
        if extent.sequence > root.synced_sequence
    )
