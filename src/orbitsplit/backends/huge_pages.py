"""Makes a large process cheap to fork hundreds of times (journal/job-fixed-cost.md).

A fork copies an entry for each page, and an exit releases it. With PyTorch that is 40,000 entries,
whose reference counts all cores contend for. A huge page has one, until a child writes to it.
"""

import ctypes
import mmap
from collections.abc import Iterator
from pathlib import Path

from orbitsplit.units import round_up

MIN_CHILD_COUNT = 64  # Fewer do not repay the copy.
MAX_PAGE_COUNT = 128  # Each is a copy of memory that earlier children may still hold.
_HUGE_PAGE_BYTE_COUNT = 2 << 20
_MADV_COLLAPSE = 25  # since Linux 6.1

_libc = ctypes.CDLL(None)
_libc.madvise.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int]
_libc.mincore.argtypes = [ctypes.c_size_t, ctypes.c_size_t, ctypes.c_char_p]


def collapse_small_pages(child_count: int) -> None:
    """Move the heaps that `child_count` children will inherit to huge pages, where Linux can."""
    if child_count >= MIN_CHILD_COUNT:
        for address in list(_iterate_resident_ranges())[:MAX_PAGE_COUNT]:
            _libc.madvise(address, _HUGE_PAGE_BYTE_COUNT, _MADV_COLLAPSE)


def _iterate_resident_ranges() -> Iterator[int]:
    """Yield the start of each aligned range of private memory that is mostly resident."""
    flags = ctypes.create_string_buffer(_HUGE_PAGE_BYTE_COUNT // mmap.PAGESIZE)
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        bounds, permissions, _, _, _, *name = line.split()
        if permissions == b"rw-p" and name in ([], [b"[heap]"]):
            start, end = (int(bound, 16) for bound in bounds.split(b"-"))
            start, size = round_up(start, _HUGE_PAGE_BYTE_COUNT), _HUGE_PAGE_BYTE_COUNT
            for address in range(start, end - size + 1, size):
                if not _libc.mincore(address, size, flags) and flags.raw.count(0) < len(flags) // 4:
                    yield address
