"""Returns a relay's heap to the system between rounds, if training has enlarged it much.

A job's processes keep freed memory, so that no step faults its buffers in again. But each of
hundreds of relays would then hold its peak, although only a few train at a time.
"""

import ctypes
import mmap
import os

MAX_RETAINED_BYTE_COUNT = 12 << 20
_trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", lambda padding: 0)  # only in glibc


def read_anonymous_memory() -> int:
    """Return the bytes of this process's resident memory that no file backs."""
    descriptor = os.open("/proc/self/statm", os.O_RDONLY)
    try:
        _, resident_count, shared_count, *_ = os.read(descriptor, 256).split()
    finally:
        os.close(descriptor)
    return (int(resident_count) - int(shared_count)) * mmap.PAGESIZE


def release_free_memory() -> None:
    """Return the heap's free pages to the system."""
    _trim_heap(ctypes.c_size_t(0))


def limit_memory_growth(initial_byte_count: int) -> None:
    """Release free memory if the process has grown much since `read_anonymous_memory`."""
    if read_anonymous_memory() - initial_byte_count > MAX_RETAINED_BYTE_COUNT:
        release_free_memory()
