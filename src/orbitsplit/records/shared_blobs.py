"""Large immutable values, of which the processes of one machine share one copy.

Such a value is a read-only `memoryview` of a file in memory, and stands wherever `bytes` do: in
messages, stores and checkpoints. Its slices are views too. It has no `+`, so use `join_blobs`.
The kernel frees the file with its last descriptor, so a killed process leaks nothing.
See journal/large-models.md.
"""

import fcntl
import functools
import itertools
import mmap
import os
import resource
import weakref
from collections.abc import Callable, Sequence
from typing import cast

import numpy as np

from orbitsplit.records.member_values import MemberValues, group_members, map_members
from orbitsplit.records.memory_files import create_memory_file
from orbitsplit.records.partial_versions import Buffer, hash_blob

MIN_SHARED_BYTE_COUNT = 1 << 20
_DESCRIPTORS_PER_FILE = 2  # `mmap` keeps a duplicate
# The other descriptors are for sockets, disks and logs.
_RESERVED_DESCRIPTOR_COUNT, _DESCRIPTOR_LIMIT_DIVISOR = 64, 4
_F_ADD_SEALS = 1033  # Linux's value, which conda's Pythons lack
_SEALS = 2 | 4 | 8  # F_SEAL_SHRINK, F_SEAL_GROW and F_SEAL_WRITE


class BlobFile(mmap.mmap):
    """This process's only mapping of one file. The file is sealed, so no process can change it."""

    descriptor: int
    address: int

    @functools.cached_property
    def digest(self) -> bytes:
        return hash_blob(memoryview(self))


_open_files = weakref.WeakValueDictionary[int, BlobFile]()  # by inode


def create_blob(data: Buffer) -> bytes:
    """Return an immutable value that equals `data`, and that is shared if it is large."""
    if isinstance(data, MemberValues):
        return group_members(list(map(create_blob, data.members)))
    if len(data) < MIN_SHARED_BYTE_COUNT or get_file(data) or not _can_open_file():
        return retain_blob(data)
    descriptor = create_memory_file("blob")
    with open(descriptor, "wb", closefd=False) as stream:
        stream.write(data)
    fcntl.fcntl(descriptor, _F_ADD_SEALS, _SEALS)
    return open_blob(descriptor, 0, len(data))


def open_blob(descriptor: int, start: int, stop: int) -> bytes:
    """Return a range of the file of `descriptor`, which this function takes ownership of."""
    inode = os.fstat(descriptor).st_ino
    if (file := _open_files.get(inode)) is not None:
        os.close(descriptor)
        return cast(bytes, memoryview(file)[start:stop])
    # Before Linux 6.7, a sealed file has no shared mapping. A read-only private one copies no page.
    file = BlobFile(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    weakref.finalize(file, os.close, descriptor)
    if not _can_open_file():
        return file[start:stop]
    file.descriptor, file.address = descriptor, _get_address(file)
    _open_files[inode] = file
    return cast(bytes, memoryview(file)[start:stop])


def retain_blob(data: Buffer) -> bytes:
    """Like `bytes(data)`, but neither a shared value nor a view of a whole `bytes` is copied."""
    if type(data) is memoryview and type(data.obj) is bytes and len(data) == len(data.obj):
        return data.obj
    return cast(bytes, data) if get_file(data) else bytes(data)


def get_file(data: object) -> BlobFile | None:
    """Return the file that holds `data`, or None unless it is a shared value with any bytes."""
    return data.obj if type(data) is memoryview and type(data.obj) is BlobFile and data else None


def create_weak_reference(data: bytes | None) -> Callable[[], bytes | None] | None:
    """Return a function that returns the shared value `data` until this process has dropped it."""
    if not (data and (file := get_file(data))):
        return None
    reference, part = weakref.ref(file), slice(*get_range(file, data))
    return lambda: cast(bytes, memoryview(live)[part]) if (live := reference()) else None


def get_range(file: BlobFile, data: Buffer) -> tuple[int, int]:
    """Return where `data`, a view of `file`, starts and stops."""
    start = _get_address(data) - file.address
    return start, start + len(data)


def join_blobs(parts: Sequence[bytes]) -> bytes:
    """Like `b"".join`, but consecutive ranges of one shared value are not copied."""
    parts = [part for part in parts if part]
    if MemberValues in map(type, parts):
        return map_members(join_blobs, parts)
    if parts and (file := get_file(parts[0])) and all(get_file(part) is file for part in parts):
        ranges = [get_range(file, part) for part in parts]
        if all(first[1] == second[0] for first, second in itertools.pairwise(ranges)):
            return cast(bytes, memoryview(file)[ranges[0][0] : ranges[-1][1]])
    return b"".join(parts)


def compute_digest(data: Buffer) -> bytes:
    """Return `hash_blob(data)`, which each process computes only once for a whole shared value."""
    if isinstance(data, MemberValues):
        return group_members(list(map(compute_digest, data.members)))
    if (file := get_file(data)) and len(data) == len(file):
        return file.digest
    return hash_blob(data)


def count_blob_descriptors() -> int:
    """Return how many descriptors this process's shared values may take."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return max(limit - _RESERVED_DESCRIPTOR_COUNT, 0) // _DESCRIPTOR_LIMIT_DIVISOR


def _get_address(data: Buffer | BlobFile) -> int:
    return np.frombuffer(data, np.uint8).ctypes.data


def _can_open_file() -> bool:
    return len(_open_files) * _DESCRIPTORS_PER_FILE < count_blob_descriptors()
