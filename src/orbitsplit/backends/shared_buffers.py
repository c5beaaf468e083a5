"""Memory through which a relay's process and a sensor host on the same machine exchange tensors.

A socket copies each byte twice and clears a kernel page for it. Here each host owns a region of one
mapping, from which it takes a workspace for each round. A frame then carries only offsets.
"""

import mmap

MAP_NORESERVE = 0x4000  # only the pages that are touched take memory
MAX_ARENA_BYTES = 64 << 30


class Arena:
    """Create it before forking, so that the hosts inherit the mapping."""

    def __init__(self, host_count: int, region_byte_count: int) -> None:
        page_count = -(-min(region_byte_count, MAX_ARENA_BYTES // host_count) // mmap.PAGESIZE)
        self.region_byte_count = page_count * mmap.PAGESIZE
        byte_count = max(host_count * self.region_byte_count, 1)
        self.memory = memoryview(mmap.mmap(-1, byte_count, flags=mmap.MAP_SHARED | MAP_NORESERVE))


class Region:
    """One host's part of the arena. It reuses the lowest offsets, whose pages are resident."""

    def __init__(self, arena: Arena, host: int) -> None:
        self.memory = arena.memory
        self._start = host * arena.region_byte_count
        self._stop = self._start + arena.region_byte_count
        self._allocations: dict[int, int] = {}  # byte counts by offset

    def allocate_bytes(self, byte_count: int) -> int | None:
        """Return an offset in `memory`, or None if the region is full."""
        offset = self._start
        for start, length in sorted(self._allocations.items()):
            if offset + byte_count <= start:
                break
            offset = start + length
        if offset + byte_count > self._stop:
            return None
        self._allocations[offset] = byte_count
        return offset

    def release_bytes(self, offset: int) -> None:
        del self._allocations[offset]
