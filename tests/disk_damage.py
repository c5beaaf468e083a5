"""Damage to a node's file that changes neither its size nor its modification time."""

import errno
import os

from orbitsplit.records.disk_format import BLOCK_BYTES, ROOT_COUNT
from orbitsplit.records.disk_reader import open_disk_file


def find_offsets(path):
    """Return an offset within each root, the index and each value, by name or key."""
    with open_disk_file(path) as disk:
        state = disk.state
    extents = state.extents | ({"index": state.root.index} if state.root.index else {})
    offsets = {
        key: item.block * BLOCK_BYTES + item.byte_count // 2 for key, item in extents.items()
    }
    return offsets | {f"root-{block}": block * BLOCK_BYTES + 9 for block in range(ROOT_COUNT)}


def flip_bit(path, offset):
    status = path.stat()
    with path.open("r+b") as stream:
        value = os.pread(stream.fileno(), 1, offset)[0]
        os.pwrite(stream.fileno(), bytes([value ^ 1]), offset)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def add_bad_sector(monkeypatch, path, offset, is_remapped=True):
    """Make reads of `offset` fail with EIO, or with None all reads. A write can remap the sector."""
    inode, read_at, write_at, is_bad = path.stat().st_ino, os.pread, os.pwritev, True

    def is_hit(descriptor, byte_count, start):
        is_in_range = offset is None or start <= offset < start + byte_count
        return is_bad and is_in_range and os.fstat(descriptor).st_ino == inode

    def read_or_fail(descriptor, byte_count, start):
        if is_hit(descriptor, byte_count, start):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_at(descriptor, byte_count, start)

    def write_and_remap(descriptor, buffers, start):
        nonlocal is_bad
        byte_count = write_at(descriptor, buffers, start)
        is_bad = is_bad and not (is_remapped and is_hit(descriptor, byte_count, start))
        return byte_count

    monkeypatch.setattr(os, "pread", read_or_fail)
    monkeypatch.setattr(os, "pwritev", write_and_remap)
