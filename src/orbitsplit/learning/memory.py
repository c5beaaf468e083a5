"""Limits the heap that each of a job's hundreds of processes holds. It requires glibc.

A job's processes keep freed memory, so that no step faults its buffers in again. But every host
would then hold its peak, although only some handle a large version at a time.
"""

import contextlib
import ctypes
import functools
import mmap
import os
import resource
import time
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.units import round_up

MAX_RETAINED_BYTE_COUNT = 12 << 20
MIN_LARGE_VERSION_BYTE_COUNT = 2 << 20  # A node's freed messages then outweigh its other memory.
_EXTENSION_BYTE_COUNT = 768 << 20  # below a job's MALLOC_TRIM_THRESHOLD_, so `free` keeps it
_M_MMAP_MAX, _M_ARENA_MAX = -4, -8  # parameters of mallopt(3)
# Each filler dirties the page of its header, so large blocks take few fillers.
_FILLER_BYTE_COUNTS = (16 << 20, 1 << 20, 65536, 4096, 1024, 256, 64, 24)

_libc = ctypes.CDLL(None)
_released_s = 0.0
_is_glibc = hasattr(_libc, "malloc_trim")
_libc.malloc.restype = _libc.sbrk.restype = ctypes.c_size_t
_libc.malloc.argtypes = _libc.sbrk.argtypes = _libc.free.argtypes = [ctypes.c_size_t]
_libc.madvise.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int]


def read_anonymous_memory() -> int:
    """Return the bytes of this process's resident memory that no file backs."""
    descriptor = os.open("/proc/self/statm", os.O_RDONLY)
    try:
        _, resident_count, shared_count, *_ = os.read(descriptor, 256).split()
    finally:
        os.close(descriptor)
    return (int(resident_count) - int(shared_count)) * mmap.PAGESIZE


def release_free_memory(min_interval_s: float = 0.0) -> None:
    """Do nothing within `min_interval_s` of this process's last release."""
    global _released_s
    if _is_glibc and (now_s := time.monotonic()) - _released_s >= min_interval_s:
        _released_s = now_s
        _libc.malloc_trim(ctypes.c_size_t(0))


def disable_thread_arenas() -> None:
    """Have new threads use the existing arenas. `malloc_trim` returns only the main arena's top."""
    if _is_glibc:
        _libc.mallopt(_M_ARENA_MAX, 1)


class HeapLimit:
    """Returns the heap's free memory to the system once `max_byte_count` more of it are resident.

    That memory is soon faulted in again, so the heap uses huge pages, which cost a seventh as much.
    """

    def __init__(self, max_byte_count: int = MAX_RETAINED_BYTE_COUNT) -> None:
        self._max_byte_count = min(max_byte_count, MAX_RETAINED_BYTE_COUNT)
        _extend_heap()
        self._unused_byte_count = _count_unused_bytes()

    def release_growth(self) -> None:
        if _count_unused_bytes() - self._unused_byte_count > self._max_byte_count:
            _libc.malloc_trim(ctypes.c_size_t(0))
            _extend_heap()
            self._unused_byte_count = _count_unused_bytes()


class _HeapStatistics(ctypes.Structure):
    """The result of mallinfo2(3)."""

    _fields_ = (
        ("_before", ctypes.c_size_t * 7),
        ("allocated", ctypes.c_size_t),
        ("_after", ctypes.c_size_t * 2),
    )


def _count_unused_bytes() -> int:
    """Return the resident memory that malloc has not handed out or, before glibc 2.33, all of it."""
    if not hasattr(_libc, "mallinfo2"):
        return read_anonymous_memory() if _is_glibc else 0
    _libc.mallinfo2.restype = _HeapStatistics
    return read_anonymous_memory() - int(_libc.mallinfo2().allocated)


@functools.cache
def use_huge_pages() -> None:
    """Serve this process's later allocations from huge pages, which it keeps once they are freed."""
    _extend_heap()


def _extend_heap() -> None:
    """Add untouched huge pages to the heap, which then serves allocations of any size."""
    if _is_glibc and _are_untouched_pages_free():
        _libc.mallopt(_M_MMAP_MAX, 0)
        if address := _libc.malloc(_EXTENSION_BYTE_COUNT):
            start = round_up(address, mmap.PAGESIZE)
            _libc.madvise(start, _EXTENSION_BYTE_COUNT - mmap.PAGESIZE, mmap.MADV_HUGEPAGE)
            _libc.free(address)


@functools.cache
def _are_untouched_pages_free() -> bool:
    """Return False under a limit on addresses: strict overcommit, `ulimit -v` or `ulimit -d`."""
    limits = {resource.getrlimit(name)[0] for name in (resource.RLIMIT_AS, resource.RLIMIT_DATA)}
    with contextlib.suppress(OSError):
        is_strict = Path("/proc/sys/vm/overcommit_memory").read_bytes().startswith(b"2")
        return not is_strict and limits == {resource.RLIM_INFINITY}
    return False


def _exclude_heap_from_huge_pages() -> None:
    """NumPy's advice outlives its arrays. In each child, khugepaged would fill their 2 MiB ranges."""
    with contextlib.suppress(OSError):
        for line in Path("/proc/self/maps").read_bytes().splitlines():
            if line.endswith(b" [heap]"):
                start, end = (int(text, 16) for text in line.split()[0].split(b"-"))
                _libc.madvise(start, end - start, mmap.MADV_NOHUGEPAGE)


@contextlib.contextmanager
def occupy_free_heap() -> Iterator[None]:
    """Allocate the heap's free blocks for the duration, in which to fork.

    A child then allocates from new pages, instead of copying an inherited page for each block.
    """
    fillers = []  # (address, byte_count)
    if _is_glibc:
        _libc.malloc_trim(ctypes.c_size_t(0))
        _exclude_heap_from_huge_pages()
        heap_end = _libc.sbrk(0)
        for byte_count in _FILLER_BYTE_COUNTS:
            fillers.append((_libc.malloc(byte_count), byte_count))
            while 0 < fillers[-1][0] < heap_end - byte_count:
                fillers.append((_libc.malloc(byte_count), byte_count))
        # Where a large NumPy array was, a filler's header faults in a whole huge page, which the
        # children would inherit. So the pages that lie within a filler are discarded.
        for address, byte_count in fillers:
            if address and byte_count > 2 * mmap.PAGESIZE:
                start = round_up(address, mmap.PAGESIZE)
                _libc.madvise(start, byte_count - mmap.PAGESIZE, mmap.MADV_DONTNEED)
    try:
        yield
    finally:
        for address, _ in fillers:
            _libc.free(address)
